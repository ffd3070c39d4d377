# A restore into a rebuilt store omitted the backup's open hour

**Found by** the model developer of [the fix that keeps a store's history](restore-erased-history.md), by reading.

**How it showed.** A store started empty, and carried traffic in a later hour than the backup's. A restore omitted the backup's open hour of that
chunk.

**Cause.** Open accounts are differences of a chunk's totals, so `plan_usage` took both from one side.

**Fix.** [The merge](restore-replaces-usage-of-rebuilt-store.md) turns them into a closed record.

**Test.** `RestorePlanTest.AddsOpenHourOfBackupToARebuiltStoreWithUsage`.
