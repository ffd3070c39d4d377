# Restores of two diverged backups duplicated audit entries

**Found by** an independent model tester of the operator's tools. Release 0.3.0 did not merge audit logs.

**How it showed.** An empty store got an earlier backup, was changed and saved, got a later backup, and then the saved one. Its log had 68 entries instead of 51, and each further restore added more.

**Cause.** A restore moves the store's own records behind the backup's, and matches records by key. The next restore took the moved ones for later records, and wrote the backup's copies at their old keys too.

**Fix.** After it has written the backup's records, a restore deletes each later record of which the backup has every entry.
Omitting the backup's copies instead was rejected: moved entries would then follow the backup's later `delete_tenant`, which must hide them.

**Test.** `RestorePlanTest.BackupsOfDivergedHistoriesDuplicateNoAuditEntry`.
