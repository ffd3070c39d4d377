# An unused multipath route hid the death of the only default router

**Found by** an independent model tester of the [previous fix](static-route-hides-second-router.md), which caused it.

**How it showed.** A direct node had its default route through one listed router, and an unused multipath route through that and another. When the router died, the node's tunnels sent nothing for
all 15 s of the run, and the cluster stayed ready. Release 0.3.0 failed them over.

**Cause.** No single-path route counted, not even the default one, so the other router was an alternative.

**Fix.** The only next hop of the default route in use has no alternative. A default route with a higher metric or in another table does not count, or it would stop every node as in the previous bug.

**What remains.** A more specific single-path route is checked only if `egress_check_addresses` lists an address of it (`KnownIssueMultipathRouteHidesTheOnlyRouterOfASpecificRoute`).
Its routing table is the same whether tunnels use that route or not, and counting it was the previous bug. Deciding by traffic would let one tenant's destination evict a node.

The same holds in reverse, as another independent model tester showed: if tunnels use only the multipath route, the death of the listed default router stops every node, as in 0.3.0
(`KnownIssueOnlyRouterOfADefaultRouteThatNoTunnelUsesIsRequired`). Of the two faults, this one is logged and is no change for an upgraded cluster. An address behind the routers avoids both.

**Tests.** `OnlyRouterOfTheDefaultRouteHasNoAlternative` and `DefaultRouteThatIsNotInUseRequiresNoRouter` in `EgressMonitorTest`.

No rule on the routing table can fix either. The first open case has the routes that `RouterOfAMultipathRouteNeedNotWorkWhileAnotherDoes` has for its first router, and the second those of
`OnlyRouterOfTheDefaultRouteHasNoAlternative`, except for the prefix. Each expects the opposite verdict.
