# A repeat with `If-None-Match` was applied again by a controller of the other release

**Found by** an independent model tester of the API's fixes, before any release had the fault.

**How it showed.** In a cluster with a controller of 0.3.0, the repeat of a POST with `If-None-Match: *` got 409, or created a deleted tunnel again.

**Cause.** The change that made `PATCH` and `DELETE` honor the header also added it to the digest that gives the request ID. The two releases then derived different IDs.

**Fix.** The digest omits the header.

**Cost.** Two requests that differ only in that header and share an `Idempotency-Key` count as one, as in 0.3.0.

**Test.** `ConcurrentRequestsTest.RequestIdDoesNotDependOnIfNoneMatch`.
