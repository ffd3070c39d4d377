# BGP advertised one summary in place of 256 or more routes

**Found by** an independent test of clients.

**How it showed.** A network with 256 routes of /24 was advertised as 10.0.0.0/8, so each office sent the gateway all of that range.

**Cause.** The export used the function that derives IKE selectors, which summarizes above the 255 that fit a TS payload.

**Fix.** The export lists the routes themselves. Only host routes are still summarized, as documented.

**Cost.** The session record of such a network holds each advertised prefix.

**Tests.** `BgpPoliciesTest.AdvertisesMoreRoutesThanFitTheSelectorsOfAChildSa`.
