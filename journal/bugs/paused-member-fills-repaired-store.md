# A member that was paused during `store repair` fills the store again

**Found by** a model developer, who tried an earlier suspicion on real processes.

**How it shows.** Concurrent writes took one member's file to 4.9 MB, with a quota of 4 MB. That member was paused during `store repair`. When it resumed, changes failed again with "the store is full".
A second repair ended that, and nothing was lost. It did not show in two runs in which the paused member's file was just below the quota, or in three in which the member was killed, and so copied the data again.

**Cause.** Each etcd member compares its own file with the quota, and raises the alarm for the whole store. A compaction passes through the log, but a defragmentation is a request to one member.

**Fix.** The command cannot reach that member.

| Option | Verdict |
|---|---|
| Keep the alarm until every member has answered | One dead member would keep the store full |
| Remove the member, so that it must join again | Its etcd exits when it resumes, and the store has one vote less until an operator acts |
| Let controllers defragment any member of a full store | It blocks that member at a time that no operator chose |
| The same, but only a member whose file is over twice as large as those of a majority | Chosen. That shows that an operator has repaired the others, and the majority keeps working meanwhile |

Changes are still refused from the alarm until a controller has cleared it.

**Test.** `test_member_that_was_paused_during_repair_needs_no_second_repair`.
