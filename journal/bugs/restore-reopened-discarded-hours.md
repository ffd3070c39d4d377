# A restore reopened discarded usage hours

**Found by** an independent model tester, as a lead that a model developer reproduced on the real programs.

**How it showed.** An empty store got an old backup, and then one that had discarded more hours. `usage --from` showed those hours without traffic instead of refusing them.

**Cause.** A discard marker counts only in the first hour that has records, and the old backup's records preceded it.

**Fix.** The later of both markers applies. The restore deletes the records before it, and closes no open account into such an hour.

**Test.** `test_hours_that_a_later_backup_has_discarded_stay_so`.
