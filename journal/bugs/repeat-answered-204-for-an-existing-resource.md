# The repeat of an applied POST got 204 although its resource existed

**Found by** an independent model tester of the API's fixes, before any release had the fault.

**How it showed.** A token created a tunnel or added a route, became read-only, and repeated the request. It got 204, which says that the result was removed.
Separately, a `DELETE` of an absent resource with `If-None-Match` got 412.

**Cause.** The refusal came before the handler had read the new resource's name, so the router looked up an empty one. It never showed the resource for an action.
The deletion treated both conditional headers alike.

**Fix.** The router reads the name itself, and gives each change of a resource its usual response. Such a response has no generated secret. The deletion gets 404.

**Tests.** `ConcurrentRequestsTest.RepeatShowsTheResourceAfterItsTokenBecameReadOnly` and `IfNoneMatchDoesNotFailForAnAbsentResource`.
