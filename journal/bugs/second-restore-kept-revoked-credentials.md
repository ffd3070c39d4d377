# The restore of a later backup kept an earlier one's credentials

**Found by** an independent model tester, as a lead that a model developer reproduced on the real programs.

**How it showed.** An empty store got an earlier backup, and then a later one without `--revive all`. The command succeeded, which keeps the store's keys and gateway authority.

**Cause.** The restore took the store's credentials for the newer ones whenever both had a tenant or an audit record in common.

**Fix.** If the store's audit log never had the backup's last entry, the backup's authority is restored. If they also have a tenant in common, the restore requires
`--revive all`, as for an empty store. Both sides may have changed a credential, so it cannot choose.

**Test.** `test_later_backup_does_not_get_an_earlier_ones_key` and `RestorePlanTest.TakesTheGatewayAuthorityOfALaterBackup`.
