# A brief withdrawal of a route erased the alternative of a dead router

**Found by** an independent model tester of the [previous fix](static-route-hides-second-router.md), which caused it.

**How it showed.** One of two routers was dead, and its next hop removed. The route through the other was withdrawn for 3 s. Every direct node then stopped until the first router returned.

**Cause.** The monitor erased a remembered alternative while no route named it. The route came back with a single path, which adds none.

**Fix.** The monitor keeps what it remembers, and derives the alternatives that count from each reading of the routes.

**Cost.** In this case nodes resume at the next reading, up to 2 s after the route's return.

**Test.** `EgressMonitorTest.AlternativeCountsAgainWhenItsRouteReturns`.
