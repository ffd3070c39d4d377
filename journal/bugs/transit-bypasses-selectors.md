# Transit opened routes that the selectors exclude

**Found by** an independent model tester of routing and isolation, in release 0.3.0.

**How it showed.** With the selector 10.2.0.0/24, the route 10.3.0.0/24 carried 50 of 50 packets each way. It took transit, and either over
16 other offices or a headquarters with 0.0.0.0/0.

**Cause.** Transit widens a child SA's selectors, and nodes checked only those.

**Fix.** The spec of an office in a transit network carries the network's configured selectors. The node drops a packet to or from an address
that is behind a VTEP and outside them. Selectors that follow the routes exclude none, so they are not sent. Other tunnels test one more flag per packet.

Subtracting the excluded routes from the child SA's selectors was rejected: 10,000 routes do not fit 255 selectors, and each route change would need new child SAs.

**Tests.** `TransitSelectorsTest.RouteOutsideTheNetworksSelectorsCarriesNothing` and `NetworkIndexTest.SpecHasTheConfiguredSelectorsOnlyWithTransit`.
