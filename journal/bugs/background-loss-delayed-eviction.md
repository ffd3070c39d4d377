# Slight loss on other links delayed the eviction of a lossy node

**Found by** an independent model tester of the [previous fix](slight-frontend-loss-evicts-nodes.md).

**How it showed.** A node lost 30%, and the other links 3% each way. Its eviction took over 5 s in 3 of 25 episodes, with a median of 3.5 s.

**Cause.** Any loss on other links, however slight, made the front end wait for a sum that is meant to tell 30% from 14%.

**Fix.** A link also counts if, in its last 128 probes, it lost 1.5 times what the other measured links' loss ratio predicts, plus 19.
The tester's script now has a median of 2.4 s and at most 4.0 s in 25 episodes.

| Version | Simulated runs over 5 s, with 6% on other links | Runs in which a front end's 13.5% evicted a node |
|---|---|---|
| Before | 17 of 300 | 0 of 300 |
| A margin of 16 | 0 of 300 | 1 of 300 |
| A margin of 19 | 1 of 600 | 0 of 600 |

**Open.** The test is statistical, so no time is certain: 1 of 3,200 further simulated runs took over 5 s (`BackgroundLossTest.KnownIssueEvictionCanTakeOverFiveSeconds`).
Probing a lossy link twice as often until its report was tried, and not kept. In 150 runs each, on the build that [counted light loss](light-loss-on-an-internal-link.md), it lowered the median from 2.1 to 1.7 s, but the longest stayed at 3.2 s.

**Cost.** 16 more bytes for each link.

**Tests.** `LossyLinkTest.NodeIsEvictedInTimeBesideBackgroundLoss`, `LossDetectorTest.ComparesItsLossWithThatOfOtherLinks`.

**Later.** [Draining for loss](../draining-for-loss.md) has replaced these rules and their tests.
