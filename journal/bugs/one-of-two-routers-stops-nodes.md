# The death of one of two routers stopped every direct node

**Found by** an independent model tester of faults.

**How it showed.** The nodes had a multipath default route, and `egress_check_addresses` named one of its routers, as the manual advised. When that router died, every tunnel stopped, although the other router worked.

**Cause.** A router's own address is on the link, so its check never used the route's other next hop.

**Fix.** The monitor reads the kernel's routes every 2 s. A listed router need not work while another does that is a next hop of all its multipath routes. It remembers those if a routing daemon removes the failed next hop.
A node with over 20,000 routes knows no alternatives, and nor does one that starts after such a removal. An address behind the routers needs none.

**Test.** `EgressMonitorTest.RouterOfAMultipathRouteNeedNotWorkWhileAnotherDoes`.
