# A restore erased the audit log and usage

**Found by** an independent model tester of the operator's tools.

**How it showed.** A plain restore into an intact store removed 10 of 13 audit entries and all usage since the backup, and left no entry of its own.

**Cause.** The first transaction cleared every table but those with credentials.

**Fix.** The store's audit log, usage and totals stay, and the backup adds what they lack. A store that started empty has used the backup's audit keys
again, so its records move behind the backup's. A chunk's totals and open accounts come from one side, because one is a difference of the other.

At first that was the store if it had any. A model tester of this fix restored an earlier backup into an empty store and then a later one, and got 10 of 100 packets.
The backup's side now wins if it has more usage in some hour, and less in none. The time of the totals would not do: deleting the busiest tunnel makes a store look older.
A merge has replaced that rule: if a store that started empty had carried other traffic in a chunk, a restore [omitted the backup's open hour](restore-omits-open-hour.md)
or [replaced the store's usage](restore-replaces-usage-of-rebuilt-store.md).

Keeping the log nearly opened a leak: a tenant that the restore removes had no `delete_tenant`, which is what hides its entries from the next tenant
of that name. The restore writes one in the transaction that removes the tenant.

**Tests.** `RestorePlanTest.KeepsLaterHistoryAndHidesThatOfARemovedTenant`, `PutsHistoryOfBackupBeforeThatOfANewStore`,
`ReplacesUsageThatIsAnOlderCopyOfTheBackups` and `test_restore_keeps_master_key_and_audit_log`.
`test_backup_has_token_digests_and_audit_log` had required the loss, and now requires the later entries too.
