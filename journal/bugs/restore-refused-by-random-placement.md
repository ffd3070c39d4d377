# A restore that fits was sometimes refused

**Found by** `AutoscaledRestoreTest.WaitsForTheNodesThatItNeeds`, which failed in 6 of 200 runs with the same machines each time.

**Cause.** The restore's dry run places commitments with a random seed. In a pool that is only just large enough, some placements leave no room for the last one.

**Fix.** If the pool cannot grow, a refusal for capacity is final only after four dry runs.

**Cost.** Such a refusal takes longer. The scheduler's own placement is random too, so a restore that barely fits can still stop halfway.
