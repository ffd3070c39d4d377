# `apply` locked a tenant's own peak rate

**Found by** an independent model tester of the API and the command, in release 0.3.0.

**Symptom.** An operator applied a file with the `peak_rate` that the tenant had set. If another field differed, the rate became locked, and the result
named only that other field. Otherwise it stayed unlocked.

**Cause.** An operator's setter always took over the lock, the comparison of fields ignored the lock, and `apply` skips a resource without a changed field.

**Fix.** A declaration of the present rate keeps the lock as it is, so an edited export takes nothing from the tenant. `PATCH` names the field on purpose and still locks it.
Its audit entry now names `peak_rate` when only the lock changes.

**Test.** `ConcurrentRequestsTest.OnlyAChangeOfThePeakRateInApplyLocksIt`.
