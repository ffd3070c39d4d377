# A restore into an empty store frees a VNI that the backup lacks

**Found by** an independent model tester of the fixes to restores.

**How it showed.** A network was created after the backup, nodes and front ends were cut off, and every store disk was lost. After the restore,
another tenant got its VNI, and about 200 of 200 packets crossed in each direction.

**Cause.** Nothing records that a lost member may forward VNIs that are unknown to the backup.

**Fix.** A restore into a store that has lost writes stores a `RetiredVniRecord` for VNI 0, which no network can have. It reserves every unused VNI, and the
scheduler releases it as [any other](vni-reuse-during-partition.md): once each expected member has returned or is forgotten. A store has lost writes if it started empty,
or if its audit log never had the backup's last entry. A backup without tenants and audit entries is recognized by its gateway authority.
Reserving at every restore was rejected, because one dead node would then stop all new networks after a plain undo.

**Cost.** After such a restore, no network can be created while a member of the backup is lost.

**Open.** No surviving record names a member that joined after the backup, or the later tenant of a VNI that the backup uses, and the restore has no inventory.
The manual says to stop such members.

No fix exists within the gateway. Take two histories that share the backup: in one, a front end and a node join, get a later tenant's network and are cut off; in the other, they never exist.
The restored cluster can have the same disks and receive the same messages in both, and in the second it must serve the backup's VNIs and accept new ones.
The members that are cut off cannot tell a restore from an outage of the controllers, during which they must keep forwarding without a time limit. Only the operator knows the difference.

**Test.** `RestorePlanTest.ReservesAVniThatALostNodeGotAfterTheBackup` and the two after it, `RetiredVnisTest.UnknownVnisAreReservedUntilEveryMemberHasReturned`
and `test_restore_into_an_empty_store_reserves_a_vni_that_the_backup_lacks`. `KnownIssueWaitsForAMemberThatJoinedAfterTheBackup` is an expected failure.
