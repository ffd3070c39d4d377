# One corrupt database destroyed the two intact copies

**Found by** an independent model tester of the operator's tools, in release 0.3.0.

## How it showed

| One member's database | Then | Result |
|---|---|---|
| One flipped bit, on the leader | A restart in turn | No member had the tunnel |
| One flipped bit | `store discard-damaged`, `store backup` | The tunnel was deleted everywhere, or missing from the backup |
| Truncated | All members crash and start | No quorum |

## Cause

Nothing compared members. A restart deleted the member's data and took the leader's database file, each command read the first member that answered,
and the start after a crash judged a disk by the end of its log.

## Fix

| Where | What it does now |
|---|---|
| `compare_members` | Compares etcd's hashes at one revision, and each record if they differ. The intact copy has the fewest invalid checksums, then the most members, then the most records of the joining member's disk. A tie is an error |
| A join | Moves the leadership off a corrupt member. The learner copies into `join/`, and must equal an intact member record by record. Only then does the old member lose its vote and its data. A record that is damaged on the others and intact here is written back |
| `store backup`, `restore`, `rotate-key`, `discard-damaged` | Read an intact member. `store status` names a corrupt one |
| The start after a crash | Checks the log's CRCs, the snapshot, the database's tree and the records' checksums. A disk on which etcd cannot start has no vote. One with damaged records starts only if the majority needs it |
| A controller's load | Asks further members for a page with an invalid checksum |

The old member keeps its peer URL during the copy, so the learner uses the client port for Raft.

## What failed

- The first version gave the learner its final URL before the promotion. etcd 3.4's `MemberUpdate` clears the learner flag in the member list but
  not in Raft. The member then looked like a follower, had no vote, and could never be promoted. The URL now changes after the promotion.
- The first version trusted checksums alone at the start after a crash. A second model tester flipped a bit in a deletion, which has none, and a deleted token
  worked again. With a bit in the applied index, the member skipped every entry, and a backup read it because the comparison took that member's revision.
  Members in standby now compare hashes of all records at shared revisions, and a disk that the others contradict, or whose database is ahead of its log or has a wrong key in a branch page, starts only if the
  majority needs it. Running members are compared at their median revision, and a deletion on the joining disk counts against a member that has the record.
- etcd's own corruption check was rejected on paper. It raises an alarm that stops every write, and takes the leader for intact.

## Cost

A join reads every record twice more, and needs space for a second copy. If a disk lacks that space, the member deletes its data first, but only when
every other voter has answered with equal data. Between the removal of the old member and the promotion, the store has one voter fewer. A record of
release 0.2.0 has no checksum, so only a majority exposes damage to it. The hashes do not cover writes that only one or two databases have.

**Tests.** `tests/test_store_corruption.py`, `test_member_keeps_its_vote_until_its_copy_is_verified`, `MemberComparisonTest`, `StateHashesTest`, `RaftLogTest`,
`EtcdWatcherTest.AcceptsDamagedRecordOnlyIfOtherMembersLackIntactOne`.
