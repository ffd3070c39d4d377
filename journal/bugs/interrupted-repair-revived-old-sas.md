# A crash during `store repair --lost` brought back old SAs

**Found by** an independent model tester of the operator's tools, in release 0.3.0.

## How it showed

A member that had missed writes crashed while it rebuilt the store, and then all three members started with their own disks. Acknowledged writes
were gone, and a deleted SA returned at zero: 100 of 100 sequence numbers reused, 70 GCM nonces reused and 100 replays delivered.

## Cause

The rebuild ran `etcd --force-new-cluster` on the member's own disk. Until the new store replaced it, that disk was a cluster of one with the old
generation, every old SA and the highest term. It started alone, and the others replaced their newer data with its copy. Any error left the same
disk, and an unfinished restore made the rebuild fail every time.

## Fix

- The forced etcd runs on a copy in `rebuild/`, on a private port. The member's data is only read, until one `RENAME_EXCHANGE` replaces it with a
  finished store of a new generation. So each crash or error leaves either the untouched disk or a store without SAs.
- The member announces the rebuild, and checks before the exchange that no other etcd has started meanwhile.
- The rebuild copies records instead of taking a backup, so an unfinished restore stays unfinished and can be run again.
- A disk that 0.3.0 left forced is recognized by its last membership change, which has no request ID. It has no vote, but a repair can read it.

A marker file beside the forced disk was rejected: the disk would be safe, but its vote and its last entries would be gone. The
[data plane has its own defense](old-sa-restarts-at-zero.md).

**Cost.** A repair needs free space for a copy of the member's data.

**Tests.** `test_repair_from_stale_member_is_killed_at_every_step` kills the member at each fork and each sync, with three and five members, and judges P1
and P2 on the wire. `StartPlanTest.ForcedLogOfInterruptedRepairDoesNotStart`.
