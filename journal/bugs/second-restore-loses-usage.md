# Traffic between two restores cancels counts of the later backup

**Found by** an independent model tester of the fixes to restores.

**How it showed.** An empty store got an earlier backup, counted 100 packets, and got a later backup of the same hour. Usage and totals had 196 of 296
packets.

**Cause.** `ChunkPlanner::add_missing_usage` and `merge_totals` take the larger count, although the two histories have diverged.

**Fix.** A store that started empty shares no count with the backup, so the restore copies whole records. Under `imported_counts/` it stores the backup's generation,
revision and totals, and the key of the record with its open hour. A later backup of that generation replaces that record, and its totals gain what the store has
counted since. Any other backup is merged by the larger count as before, and ends this tracking, so that no packet counts twice.

**Cost.** One more copy of the totals in such a store.

**Open.** Nothing records the point of divergence if the store continued from old disks, or if the two backups are of different generations.

For old disks, the restore's input does not determine the answer. A backup with 200 packets and a store with 150 arise from a common 50 with a true sum of 300, and from a common 100 with a true sum of 250.
Old disks do not show that they are old, so nothing need have recorded the common count. The larger count is the only result that never counts a packet twice.
The same holds for two backups with a restore or repair between them, because the later one does not record from which count its generation continued. Storing that count would cover only future backups, and was not built.
A rollback that is detected could store the totals as a base. That was not built: nodes send their last reports again in the new generation, and the backup may include those too.

**Test.** `RestorePlanTest.AddsUsageBetweenTwoRestoresToThatOfTheLaterBackup`, `AddsTotalsOfATunnelThatWasIdleInTheEarlierBackup` and `ReplacesTheOpenUsageOfAnEarlierBackupByItsClosedRecord`.
`KnownIssueAddsUsageOfAStoreThatContinuedFromOldDisks` is an expected failure.
