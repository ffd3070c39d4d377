# Transit opened offices to laptops that the selectors exclude

**Found by** an independent test of clients.

**How it showed.** With the selector 10.2.0.0/24, the pool 10.9.0.0/24 and a headquarters with 10.0.0.0/8, a laptop and a branch exchanged 20 of 20 packets each way.

**Cause.** Transit adds the other offices' prefixes to a branch's child SA, and those covered the pool. The [earlier fix](transit-bypasses-selectors.md) compared only addresses behind a VTEP with the network's selectors.

**Fix.** In a transit network with an endpoint, an office's spec has the pools and the effective selectors, also if those follow the routes. The node drops a packet to or from a pool's address outside the selectors.
A tunnel with BGP is exempt, because the gateway advertises the pools to it. Deleting the endpoint now sends new specs, which it did not: the pools would have stayed closed.

A laptop keeps its address when its pool is removed, and no office's spec names that address. If it is outside the selectors, the laptop's own spec forbids transit. So it can send to no office,
although an office whose child SA covers the address can still send to it until it signs in again. Listing such addresses in each office's spec was rejected, because their number has no bound.

**Cost.** Those specs grow by up to 64 pools and 255 selectors, and each packet of such an office is compared with them.

**Tests.** `TransitSelectorsTest.PoolOutsideTheNetworksSelectorsCarriesNothing` and `TransitPoolTest`.
