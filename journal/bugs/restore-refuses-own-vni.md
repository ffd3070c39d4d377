# After a restore into an empty store, a tenant is refused its own reserved VNI

**Found by** an independent model tester of the fixes to restores.

**How it showed.** A network was deleted while a node was lost. After a restore into an empty store, or `store repair --lost`, its tenant got 409 for
that VNI.

**Cause.** Both write `retired_vnis` before `tenants`, and `is_reserved_for_other_tenant` takes a tenant that is not older than the reservation for a
later one of the same name.

**Decision.** The refusal is required. In the writes that the store lost, the member may have returned, and the VNI may have passed to another tenant, whose
network that member now forwards. So the [reservation of every unused VNI](restore-frees-vni-unknown-to-backup.md) has no exception for a tenant's own.
A repair can lose writes too. The refusal ends once the member returns or is forgotten.

**Test.** `RetiredVnisTest.UnknownVnisAreReservedUntilEveryMemberHasReturned` requires the refusal. It replaces an expected failure that required the opposite.
