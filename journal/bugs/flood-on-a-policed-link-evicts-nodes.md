# A flood on a policed link evicts healthy nodes

**Found by** an independent model tester of the [eviction for light loss](light-loss-on-an-internal-link.md).

**How it shows.** Each direct node's internal link had a policer, and one tenant sent 1.1 times its limit for 55 s. Without that eviction, three runs on a busy machine still had 2 or 3 evictions, and two runs of the code before it had 1 and 2.

**Cause.** A front end recognizes overload only by a delayed echo, and a policer has no queue. So it probably reports the link as lossy. The flooded tunnel fails over, and the next node's loss begins.

**An attempt that was dropped.** While a measured link had lost several of its last 64 probes, the front end told that node's workers that it was congested. They then shed traffic above
commitments, and asked the front ends to do so. Loss that outlasts this would be a real fault. Each figure is from a run of 30 s with four relay nodes on a very busy machine, with policers of 43 Mbit/s:

| Case | Without the attempt | With it |
|---|---|---|
| A flood of 60 Mbit/s: evictions | 7 and 4 | 0 and 1 |
| The worst delivery within a commitment | 92% and 85% | 89% and 93% |
| A flood of 120 Mbit/s: evictions | 13 and 9 | 0 and 0 |
| The worst delivery within a commitment | 57% and 69% | 63% and 99.6% |
| No policer, 3% loss on every link, and 40 Mbit/s above a commitment: delivered | 40 Mbit/s | 34 Mbit/s |

Evictions nearly ended, but committed packets were still lost, and light loss now cost a tenant its spare capacity too. A worker's share recovers by 8% of its load every 10 ms, and a front end sends
53 probes a second, so the flood probably returns faster than its loss can be measured.

**Why it is open.** Not evicting a node whose loss came with a tunnel would leave its other tunnels behind the flood for good, whereas an eviction spreads them. A fix needs a limit for each link that the front ends enforce.

**Test.** `PolicedLinkTest.KnownIssueFloodEvictsNodesInTurn`, which models the policer as loss that follows the tunnel.

**Later.** [Draining for loss](../draining-for-loss.md) has replaced these rules and their tests.
