# Starting a store member whose disk may be old

## Problem

Raft assumes that a disk keeps what it acknowledged. Suppose member C is down, A and B commit a write, and then A's disk
is rolled back. If A and C start before B, they elect a leader without the write, and that leader erases it from B. If
the write moved a tunnel, its sequence numbers can be used again. The launcher started `etcd` on whatever it found.

## Options

Only the last was built. The others were rejected on paper.

1. **A marker on the disk**: a clean-shutdown flag, a boot ID, inode numbers. A block-level rollback restores the marker
   too, and then looks like a power loss.
2. **A counter that each member reports to the others every second.** It needs a second process beside each etcd, misses
   a rollback within one interval, and does not help in the case above, because only B knows A's counter.
3. **Always rejoin as a learner.** Correct, but after a whole-cluster crash there is no quorum to join.
4. **Wait for every member, then start them all.** A and C can still outvote B.
5. **Option 3 when there is a quorum. Otherwise compare logs and start a bare majority** (chosen). With exactly a
   majority running, a leader needs every running member's vote, so it has the newest of their logs. The end of a log
   is read from etcd's write-ahead files, because etcd serves no request before it has a quorum.

To A and C, the case above is identical to "everything crashed and B is dead". No automatic rule can serve both, so
they wait, and `store repair --lost B` is the operator's statement that it is the second.

## Costs

- Each restart copies the database. With a small store, a join took 0.4 to 1.1 s on a loaded machine.
- During a join there is one copy fewer. A first random test wiped or rolled back one disk while another member was
  joining, and all three seeds stopped without a quorum: two of three disks were gone. With disks damaged only outside
  another member's join, 168 rounds of kills lost none of 1,114 acknowledged writes, and needed no operator.
- A second `cluster up` took 2.2 s against 1.3 s for the first, because it waits for the third member's join.
- `serve store` ends with `exec`, so that signals and CPU accounting reach etcd itself. A learner needs someone to promote
  it, so it first runs as a child, and restarts once after its promotion.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Reading the launcher | An old or empty disk voted at once. | This design. |
| `test_repair_continues_from_only_remaining_disk` | After `--force-new-cluster`, a learner replayed the whole log and was never promoted. The likely cause: that option cuts the log at the commit index on disk, which lags after SIGKILL, while the database keeps the later writes, so the learner cannot reach its revision. | The forced cluster is only read. Its configuration is restored into a new one. |
| Killing two members just after a join | No leader was ever elected. etcd syncs its commit index only with the next entry, so after the crash the promotion was undone, and the bare majority held a learner. | The join writes two more entries, and the learner serves no client until then. |
| Reasoning | The first member of a new store, once running, looked to the others like the only survivor of an old one. | Members announce the bootstrap, and start when all have. |
| Reasoning | A learner that was interrupted had a new log but no vote, and could be chosen for the bare majority. | A marker file makes it count as empty. |

## The resulting rule

| The other members | The member |
|---|---|
| Have a quorum | Copies the data as a learner with a new ID, which replaces it once [the copy is verified](bugs/corrupt-member-spread.md). |
| Have no quorum, and all answer | Compares the ends of the Raft logs [of one cluster](bugs/lost-members-replaced-repaired-store.md). A bare majority of [the voters](bugs/member-removal-ended-quorum.md) with the newest logs starts, and the rest join it as learners. |
| All answer, and every disk is empty | Creates a new store with them. |
| Have no quorum, and one does not answer | Waits, because only that one may have the latest writes. |

So restart members one at a time, and wait until `store status` shows each as a follower. A disk that is older than its own last join
has a removed member ID, and counts as gone. The costs above and the times below are those of the first design, in which a join deleted the member's data first.

## Recovery times

A default local cluster on 14 cores of a shared machine, with 5,000 tunnels and 20,000 packets/s from
`ipsecgw-load run --state-dir`. Each time is that of the command, and a range covers three runs. In the first five rows,
no packet was lost and no tunnel renegotiated.

| Event | Command | Time |
|---|---|---|
| The leader is killed | The next `tenant create` | 0.47-0.49 s |
| A member returns with an empty disk | `cluster up`, until it votes | 1.6-1.9 s |
| Two killed members return | `cluster up`, until all vote | 3.1-3.3 s |
| Space is reclaimed | `store repair` | 1.0-1.2 s |
| Backup, of 2.0 MB | `store backup` | 0.18 s |
| Restore, without traffic | `store restore`, and `cluster up` until it is ready | 1.7-1.8 s |
| Every process is killed | `cluster up` | 8.0 s, by which time all traffic is back |

With 200 tunnels that rekey every 2 s and a `history_retention` of 1 s, the database had 5.1 MB after 10 s and 5.2 MB after
90 s and 9,998 rekeys. `tests/test_store_*.py` test each case.
