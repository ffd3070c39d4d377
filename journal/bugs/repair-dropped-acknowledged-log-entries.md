# A repair from one disk dropped acknowledged writes that the disk had

**Found by** an independent model tester, who missed seven audit entries from just before a repair. `test_repair_keeps[audit_entry]` later lost one the same way.

**Cause.** etcd writes its commit index only with the next entry, and its database every 100 ms. After a crash, both lag behind the acknowledged writes,
and `--force-new-cluster` discards the log above the commit index. The tester's run was not traced, so this is only its likely cause.

**Fix.** The repair appends a record to its copy of the log, which commits every entry. An entry that no quorum had is a write with an unknown outcome, and applying it is allowed.

**Cost.** None. Writes that never reached this disk are still lost.

**Tests.** `RaftLogTest.CommitsEveryWholeEntry`, and `test_repair_keeps[audit_entry]`, which failed in one of two runs without the fix.
