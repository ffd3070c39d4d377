# A restore undid the master key's rotation

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a rotation, a restore of an earlier backup put the store under the retired key, with secrets that had been set since.
`remove-old-master-keys` then kept the old key. If only the command's file had the old key, the restore succeeded and every controller exited.

**Cause.** The restore wrote the backup's cluster record, and encrypted the current secrets under that key. The manual told operators to add the old key as a
further line, which made it the newest.

**Fix.** The store's key stays, and the backup's secrets are encrypted under it. If the cluster record is damaged, the key that opens the gateway authority
is the store's. The restore is refused if the file lacks that key and the store has tenants, or if the backup shows that key as retired. Its first write is
conditional on the cluster record, so it cannot overtake a rotation. `store rotate-key` and `remove-old-master-keys` refuse a retired key in the last line.

Checking that every controller has the backup's key would have kept them running, but under a key that may have leaked.

**Tests.** `RestorePlanTest.KeepsTheRotatedMasterKey` and `test_restore_keeps_master_key_and_audit_log`.
