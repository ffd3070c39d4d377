# One busy tenant stopped a live restore halfway

**Found by** an independent test.

**How it showed.** One tenant kept calling `add-route`. The restore deleted another tenant's tunnel, did not create its predecessor, and said that it had stopped after 0 changes.

**Cause.** Each update required that its resource was unchanged since the plan, and the first conflict ended that plan for all tenants. The command then repeated the whole restore as after an aborted start, and counted from zero.

**Fix.** A network's update requires only the same tenant, because it has no credential whose revocation it could undo. A refused update holds up nothing else, and any other refusal only its own tenant. A restore that has begun is not repeated silently.

**What remains.** A tunnel, user or tenant that changes faster than the restore can plan is not restored, and the error names it. If that is a tenant's own record, its missing resources are not created either.

**Tests.** `RestoresANetworkWhoseRoutesKeepChanging` and `TenantThatKeepsChangingHoldsUpOnlyItsContestedResource`.
