# A nearly full store refused to remove a route

**Found by** an independent model tester of the operator's tools, as a lead.

**How it showed.** Above 90% of the quota, `network remove-route` got 503, although it shrinks the configuration and closes access.

**Cause.** Adding and removing routes are one kind of request, and the API refused that kind.

**Fix.** Only a request that adds a route needs space.

**Cost.** Each removal stores a new revision of the network, which takes space until etcd compacts the old one.

**Test.** `StoreFaultTest.NearlyFullStoreRefusesToAddARouteButRemovesOne`.
