# The restore of a later backup omitted its reserved VNIs

**Found by** an independent model tester of the fixes to restores.

**How it showed.** A tenant was deleted while nodes and front ends were cut off, and every store disk was lost. The empty store got an earlier backup,
and then the one with the reservation. Another tenant got the VNI, and about 200 of 200 packets crossed in each direction.

**Cause.** [Only a store that started empty](restore-into-empty-store-freed-vnis.md) got the backup's retired VNIs, and `has_started_empty` is false
after the first restore.

**Fix.** Every restore adds the retired VNIs that the store lacks and the backup does not use. A healthy cluster releases them again. In a store that
did not start empty they name no tenant, because one of that name may be a later tenant. The cost: while a member is lost, such a VNI is refused to
every tenant, even if it had been released since the backup.

**Test.** `RestorePlanTest.AddsRetiredVnisOfALaterBackupWithoutTheirTenants`.
