# Changes ignored `If-None-Match`

**Found by** an independent model tester of the API and the command, in release 0.3.0.

**Symptom.** A `PATCH` with the resource's tag in `If-None-Match` was applied. RFC 9110 requires 412.

**Cause.** Only reads looked at the header.

**Fix.** `PATCH` and `DELETE` make it a precondition, which the scheduler decides like `If-Match`. Actions refuse both headers. A creation still accepts it,
because it fails anyway if the resource exists.

**Test.** `ConcurrentRequestsTest.MatchingIfNoneMatchRefusesAChange`.
