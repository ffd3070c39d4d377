# The audit entry of a route change named no field

**Found by** an independent model tester of the API and the command, in release 0.3.0.

**Symptom and cause.** `add-route` and `remove-route` submitted the default audit entry, whose details are empty.

**Fix.** Their entries name `routes`, as that of a `PATCH` does.

**Test.** `ConcurrentRequestsTest.AuditEntryOfARouteChangeNamesItsField`.
