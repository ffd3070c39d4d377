# Healthy members were evicted after a loss had ended

**Found by** an independent model tester of clients' recorded requests. **Partly fixed.**

## A front end

**How it showed.** Both front ends lost their large internal packets for 2 s. In six of six trials, one was evicted 2.3 s after the repair, which lost 0.27 s of packets. With the fix, none of six evicted one or lost a packet after the repair.

**Cause.** While both report every node, neither is evicted. They withdraw those reports a moment apart, and the slower one's had long settled, so it was evicted as soon as it was not the group's last.

**Fix.** A front end that still reports is evicted only once another of its group has reached the nodes for `settle_time`.

**Cost.** If only one recovers, the other stays a member for 0.9 s longer.

**Tests.** `CutOffGroupTest`.

## Nodes

**How it shows.** If half of the nodes also restart during that loss, the others are evicted 1.1 s after the repair, as in five of five trials, which loses 0.3 s of packets.

**Cause.** A link stays lossy until its sum is zero, up to 2.3 s after the loss. New nodes have no such history, so once they join, the front ends seem to reach them and not the old ones.

**Why it is open.** A shorter memory only narrows the interval, and would let a node whose link still loses packets return between two losses. It was not tried. The trigger is several overlapping faults.

**Test.** `LossDetectorTest.KnownIssueVerdictOutlastsTheLoss`.

**Later.** [Draining for loss](../draining-for-loss.md) has replaced these rules and their tests.
