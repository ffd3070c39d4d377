# A tunnel that is created from an export has its tenant's peak rate locked

**Found by** an independent model tester of the operator's tools.

**Symptom.** A tenant set a tunnel's `peak_rate`. An operator exported it, deleted it and applied the export. The tenant could then neither change the rate nor delete the tunnel.

**Cause.** A rate that an operator's request creates is locked, and an export does not say who had set it.

**Fix.** `is_peak_rate_locked` is a setting beside `peak_rate`, and an export has it for a tenant's own rate. Leaving every rate that `apply` creates unlocked would
lose an operator's limits in the same recovery.

**Cost.** Release 0.3.0 refuses that field. An operator who edits such a rate in an export must remove the field to lock it.

**Test.** `test_tunnel_from_an_export_keeps_its_tenants_peak_rate_unlocked` and `test_tenant_cannot_lift_an_operators_peak_rate`.
