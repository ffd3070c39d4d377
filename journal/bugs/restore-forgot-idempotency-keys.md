# A restore forgot idempotency keys and the names of removed tunnels

**Found by** the model developer of the same fix for `store repair --lost`, by reading.

**How it shows.** The repeat of a request from after the backup is applied again, and can revive a deleted token. The last reports of a tunnel that the restore removes count for nobody.

**Cause.** The restore took `scheduler_commits` and `deleted_tunnels` for configuration.

**Fix.** It keeps the store's records of both, adds the backup's outcomes, also under a key that both have used, and stores the names of each tunnel that it removes.

**Test.** `RestorePlanTest.KeepsIdempotencyKeysAndTheNamesOfRemovedTunnels` and `MergesCommitRecordsWhoseKeyBothSidesHaveUsed`.
