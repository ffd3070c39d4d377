# A lossy failure domain got a healthy front end evicted

**Found by** an independent model tester of the [previous fix](slight-frontend-loss-evicts-nodes.md), which caused it at this loss rate.

**How it showed.** A rack with three of nine nodes lost 9% each way. In 5 of 6 episodes a front end in another rack was evicted first. Release 0.3.0 did that at 30%, in 3 of 9.

**Cause.** One front end reported two of the rack's links seconds before the other did. Evicting it removes as many broken links as evicting both nodes, and costs fewer members.

**Fix.** If at most half of a front end's measured links lose probes, its first loss report stays alone for up to 1.2 s, and evicts its node.
The failure domain then counts as degraded, so the scheduler attributes further reports to it. The tester's script now evicts all 18 nodes and no front end.

| Version | Simulated runs that evicted a front end (20 s at 17%, a third of them 5 s at 30%) |
|---|---|
| Before | 164 of 300 |
| Defer if most links have had 32 probes with at most one loss | 20 of 300: the reference measurements were too recent |
| Defer unless most measured links lose probes | 5 of 600 |

In 600 further runs at each rate, the first eviction was always a node's. A front end with 30% loss was still the only one evicted, in 600 runs with 4 nodes, 60 with 30, and 12 episodes on real processes.

**Cost.** By reading: a front end that loses packets to at most half of the nodes now costs one node before its own eviction, or those nodes instead if they share a failure domain.
The second of two nodes that become lossy together is reported up to 1.2 s later.

**Still open.** Near a sixth, an evicted node's link can pass its measurement by chance. The domain is no longer degraded once that node's hold-down ends, and two reports that are settling then
evict their front end. That is the probable cause of the five runs. Reporting every link alone was not built, because a large domain would lose only one node a second for each front end.
With the [counts of light loss](light-loss-on-an-internal-link.md), a domain also counted as degraded while they located loss at one of its nodes. None of 1,200 runs then evicted a front end, but it was undone with those counts.

**Tests.** `LossyDomainTest.LossNearTheThresholdEvictsNoFrontendFirst`, `HeavyLossEvictsOnlyItsNodes`, and `LossyDomainRejoinTest.KnownIssueFrontendIsEvictedWhileANodeRejoins`.

**Later.** [Draining for loss](../draining-for-loss.md) has replaced these rules and their tests.
