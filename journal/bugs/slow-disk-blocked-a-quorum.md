# One slow disk kept two healthy store members from a quorum

**Found by** an independent test.

**How it showed.** One member's `fsync` took 0.6 to 1 s, which exceeds the election timeout. After a crash of all members, the store had no quorum for as long as the test ran. A healthy member that restarted never voted again.

**Cause.** A disk cannot show that it is old. So only a bare majority started, chosen by log and name, and every other member had to join its quorum. Both steps could depend on the slow member.

**Fix.** The bare majority was only one way to ensure that every majority of the voters has the newest log. A member that has waited 10 s now checks that condition itself, and then starts on its own disk.
It needs the end of each running member's log, read after its own etcd ended. etcd does not report that, so each member's sidecar reads the log and sends it to the waiting member, while there is no stable leader.
All must have the same cluster, store generation and voters, and the waiting member's disk must be intact. A failed join pauses the next one, because a quorum that came and went once kept a member in joins for 45 s.

| Option | Verdict |
|---|---|
| A longer election timeout | It counts toward a failover's 3 s, and a slower disk defeats it again |
| Compare the commit indexes in etcd's status | A follower can hold an acknowledged write that it does not know to be committed |
| Restart members without a leader, so that they report their disks | It stops a member that may be about to recover |

**What remains.** If only the slow member has the newest log, the others cannot know that they lack no acknowledged write. The status then names it, and `store repair --lost` continues without it.

If the slow member wins an election, it can keep its term although its follower keeps losing it. Every join then fails with "leader changed", and the leader's sidecar sends no report, because it sees a stable leader. The test showed that once, for 90 s, and expects only that failure. Nothing moves the leadership away yet.

**Cost.** Such a start counts as one without a quorum, so the operator must confirm the front ends before the next network. The member's data is checked by its checksums, and not compared with the others'.

**Tests.** `test_two_members_form_a_quorum_beside_a_slow_disk` and `StartPlanTest.FurtherMember*`.
