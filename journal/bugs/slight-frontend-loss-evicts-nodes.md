# A front end's slight loss evicted healthy nodes

**Found by** an independent model tester of the [previous fix](lossy-link-found-late.md).

**How it showed.** A front end lost 7% each way for 60 s. Two runs evicted four and three healthy nodes, and never the front end. Release 0.3.0 evicted one in each.

**Cause.** Just below a sixth, a link's sum still reaches the threshold by chance, one link at a time. A sole report evicts the node.

**Fix.** If another measured link has lost two of its last 64 probes, a link is reported alone only when a second sum shows a loss of over a fifth.
Until then it is reported only together with another lossy link, which can evict the front end, and those reports end together.

| Version | Simulated runs of 30 s at 13.5% that evicted a node |
|---|---|
| Before | 4 of 6 |
| The first sum must reach its maximum | 15 of 300 |
| A second sum | 3 of 300 |
| Dependent reports end together | 0 of 300 |

The 600 runs at 30% still evicted only the faulty process, within 5 s. The test is statistical, so no outcome is certain.

In two runs of the tester's case no node was evicted. The lossy front end was, twice in each, although its loss is under a sixth.

**Cost.** By calculation, a node that loses 30% is reported after about 3 s instead of 1 s by a front end whose other links lose probes too.

**Test.** `LossyLinkTest.SlightLossOfAFrontendEvictsNoNode`.
