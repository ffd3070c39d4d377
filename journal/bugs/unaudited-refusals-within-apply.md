# Refusals within `apply` were not audited

**Found by** an independent model tester of the API.

**Symptom.** A tenant's `apply` that raised its quota got a result with status 403, and the audit log had no entry.

**Cause.** Only `ApiCall::send_error` recorded a 403, and `apply` answers 200.

**Fix.** Each refused resource has the entry that its POST or PATCH would have. Dry runs count, because `ipsecgw apply` stops at
its field check. A dry run is admitted as one request, so it is charged for these entries afterwards, and the refusals beyond 32
in one request share an entry with their count.

**Test.** `ConcurrentRequestsTest.RefusalsWithinApplyAreAudited`.
