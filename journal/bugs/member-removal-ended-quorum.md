# A restart during a member's removal deadlocked the store

**Found by** an independent model tester of the operator's tools, in release 0.3.0.

**How it showed.** With four voters and role files that listed three, one restart left no quorum, and no command helped. A removed machine that booted once more
made itself a voter that `store status` omitted, so the next restart ended the quorum.

**Cause.** The start took the size of the quorum from the role file, not from etcd. A join added any member that asked.

## Fix

- The start reads the voters from the snapshot and the membership changes of the newest log. It starts a majority of both the committed and the latest
  membership, and only disks whose member ID is in it.
- A member whose disk belongs to the cluster, but which the cluster no longer lists, waits in standby until its data directory is deleted. A marker file tells
  it apart from a member whose own join removed it.
- `store status` lists each voter that the role file omits, with what to do.

**Tests.** `test_crash_during_removal_keeps_quorum`, `test_removed_member_rejoins_only_with_empty_disk`, `StartPlanTest.QuorumComesFromLogAndNotFromConfiguration`.
