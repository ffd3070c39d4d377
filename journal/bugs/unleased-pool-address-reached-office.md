# Packets to an unleased pool address reached an office

**Found by** an independent test of clients.

**How it showed.** An office announced 10.50.0.0/16, and received packets to addresses of the pool 10.50.200.0/24 that no laptop had. `network routes` named the pool as their route.

**Cause.** Front ends had routes for leases, but none for pools.

**Fix.** The publisher adds the endpoint's pools to each network's steering entry. A front end gives each a route that drops, on every data path and for static offices too. It answers no ARP request for such an address.

**Cost.** One route for each pool. A change of an endpoint sends its network to the front ends again.

**Tests.** `PacketRouterTest.UnleasedAddressOfAPoolHasNoRoute` and `test_unleased_pool_address_reaches_no_office`.
