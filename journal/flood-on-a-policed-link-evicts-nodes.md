# A flood on a policed link evicts healthy nodes (open)

**Found by** an independent model tester of the [eviction for light loss](light-loss-on-an-internal-link.md).

**How it shows.** Each direct node's internal link had a policer, and one tenant sent 1.1 times its limit for 55 s. Without that eviction, three runs on a busy machine still had 2 or 3 evictions, and two runs of the code before it had 1 and 2.

**Cause.** A front end recognizes overload only by a delayed echo, and a policer has no queue. So it probably reports the link as lossy. The flooded tunnel fails over, and the next node's loss begins.

**Why it is open.** No fix was attempted. One would have to notice that the loss follows a tunnel.

**Test.** `PolicedLinkTest.KnownIssueFloodEvictsNodesInTurn`, which models the policer as loss that follows the tunnel.
