# A restore cleared password lockouts

**Found by** an independent model tester, as a lead that a model developer reproduced on the real programs.

**How it showed.** A record of `password_throttles` was gone after a restore.

**Cause.** The table is in `generation_table_names`, which a restore deletes.

**Fix.** A restore keeps it. Its keys are uids, so no other user inherits a record. A backup still omits it.

**Test.** `test_restore_keeps_password_throttles`.
