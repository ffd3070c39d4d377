# A member that was paused during `store repair` fills the store again

**Found by** a model developer, who tried an earlier suspicion on real processes.

**How it shows.** Concurrent writes took one member's file to 4.9 MB, with a quota of 4 MB. That member was paused during `store repair`. When it resumed, changes failed again with "the store is full".
A second repair ended that, and nothing was lost. It did not show in two runs in which the paused member's file was just below the quota, or in three in which the member was killed, and so copied the data again.

**Cause.** Each etcd member compares its own file with the quota, and raises the alarm for the whole store. A compaction passes through the log, but a defragmentation is a request to one member.

**Open.** The command cannot reach that member. Neither alternative was built:

| Option | Why not |
|---|---|
| Keep the alarm until every member has answered | One dead member would keep the store full |
| Let controllers defragment a member and clear the alarm | It blocks that member at a time that no operator chose |

**Test.** `test_member_that_was_paused_during_repair_does_not_fill_the_store_again` is an expected failure.
