# One single-path route let a router's death stop every direct node

**Found by** an independent model tester of the [previous fix](one-of-two-routers-stops-nodes.md).

**How it showed.** The nodes had a multipath default route, and an unused route through the listed router alone. When that router died, every tunnel stopped.

**Cause.** A router's alternatives were those that all its routes had, so a single-path route left none.

**Fix.** Only multipath routes count, as the manual says. A remembered alternative counts only while some route names it.

**Cost.** A node cannot tell which routes its tunnels need. Except for [the default route](multipath-route-hides-default-router.md), a single-path route through a router that has an alternative is checked only if `egress_check_addresses` lists an address of it.

**Test.** `EgressMonitorTest.RouterOfAMultipathRouteNeedNotWorkWhileAnotherDoes`. Its router without an alternative now has two multipath routes that share no other router.
