# Selectors and a default route dropped transit between BGP offices

**Found by** an independent test of clients.

**How it showed.** With the selector 10.2.0.0/16 and a default route to a VTEP, two offices learned each other's prefixes, and every packet between them was dropped as `selector_mismatch`.

**Cause.** A worker does not know other tunnels' learned prefixes. It took each such address for one behind the VTEP, which the selectors exclude.

**Fix.** The sending worker passes such a packet to a front end, which has all routes, and drops it there if the longest prefix leads to a VTEP. The front end marks each transit packet on the link, so the receiving worker does not take its source for a VTEP's host.
Sending all learned prefixes to every worker was rejected: nodes' route tables are versioned by store revisions, and learned routes change without the store.

**What remains.** If both offices lie within a route to a VTEP and the selectors cover only the destination, the packet still goes to the VTEP. It returns without the mark, and is dropped for its source (`test_office_reaches_one_within_the_selectors_through_the_vtep`).

**Cost.** A flag in the link format, and one or two more lookups for each transit packet in a front end.

**Tests.** `TransitSelectorsTest.AddressOutsideTheSelectorsMayBeBehindATunnelWithBgp`, `PacketRouterTest.RefusesTransitToAnAddressWhoseLongestPrefixLeadsToAVtep` and `test_offices_outside_the_selectors_reach_each_other_despite_a_default_route`.
