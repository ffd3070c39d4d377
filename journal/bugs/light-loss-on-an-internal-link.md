# Light loss on an internal link evicts nobody

**Found by** a model's review of the documented limits of release 0.3.0.

**How it shows.** A link that loses under a sixth of its round trips is not reported, so its tunnels lose packets until the repair. No node is lost and no capacity is short, but those tunnels get less than their commitments.

**Cause.** Each front end judges its links alone, within seconds ([eviction-rule.md](../eviction-rule.md)). A lower threshold there would also evict for the brief loss of a busy switch.

## An attempt that was undone

In that attempt, whose code is not kept, a front end kept probing a link until 256 echoes in a row had arrived, and reported the gaps among its last 512. The scheduler compared all front ends' counts.
It evicted a member at which it had located a loss of 1.6% or more for 9.6 s, if the failure reserve covered it.

| Case | Simulated runs | Real processes, one run on each data path |
|---|---|---|
| A node loses 4 or 8% | Evicted after a median of 13 s, and at most 25 s, in 1,200 | After 12.0 and 11.6 s |
| A front end loses 4 or 8% | 300 of 300 within 20 s | After 11.5 and 14.4 s |
| A node loses as much for 7 s, or every link 1 to 6% | No eviction in 300 each | |

An independent model tester then found three regressions:

| Regression | Cause | Outcome |
|---|---|---|
| After such an eviction, one node's death left the survivors at 133% | The returned node [stayed empty](returned-node-stayed-empty.md) | Fixed, and kept |
| Loss on every link evicted a healthy front end five times in 70 s | Both shared a failure domain. One of 0.3.0 also read as lossless | Fixed by requiring an unsuspected front end of the same release |
| One tenant's flood at 1.1 times a policed link evicted all four nodes in turn | A policer delays no echo, so its overload looks like a faulty link, and it follows the tunnel | Not fixed |

The last lets a tenant cause other tenants' outages without any fault, which is worse than this bug. Probes alone cannot tell the two apart. Another attempt should first require that the loss
continues after the node has been drained. The quick verdict has [the same fault](flood-on-a-policed-link-evicts-nodes.md) at a higher loss.

**Test.** `LossDetectorTest.KnownIssueReportsLastingLossOfEightPercent`.

**Later.** [Draining for loss](../draining-for-loss.md) has replaced these rules and their tests.
