# Each move refilled the buckets of the peak rates

**Found by** a model's review of the [known surplus of expedited packets](rising-share-brought-new-burst.md). The tunnel's own `peak_rate` had the same fault, also for unmarked packets.

**How it showed.** One tunnel offered 8 Mbit/s under a `peak_rate` of 2, and moved between two relay nodes about twice a second. Each cell is one run of 8 s, in Mbit/s.

| `peak_rate` of | Packets | Before | After |
|---|---|---|---|
| The tunnel | Unmarked | 2.98 | 2.02 |
| The tunnel | DSCP 46 | 4.13 | 2.03 |
| The tenant, which commits 1.9 | Unmarked | 2.33 | 2.12 |
| The tenant, which commits 1.9 | DSCP 46 | 3.29 | 2.14 |

At 96 to 98% of either rate, over 20 moves dropped nothing, before and after.

**Cause.** The target started with a full bucket for the tunnel's `peak_rate`, and with no overdraft in any bucket. A worker that the tunnel had just left had gathered credit.

**Fix.** The release carries the levels of the tunnel's commitment and peak rate, with their overdrafts, and that of the tenant's part. The target's buckets lack at least as much.
The tenant's bucket takes only the tunnel's fraction, and only while the tenant exceeds its rate, because [withheld credit had cost committed packets](rising-share-brought-new-burst.md).
Starting every such bucket overdrawn was rejected: it would stop unmarked packets for 250 ms.

**Cost.** At most 24 bytes more in each response of a release, and no work for a packet. A failover still starts with full buckets.

**Tests.** `RepeatedMoveTest`, and `ExpeditedPacketsBringTheirOverdraftToANewWorker` and `FullBucketOfAMovedTunnelCoversALongBacklog` in `RateEnforcerTest`.
The first of those two replaces an expected failure that had no source worker, and keeps its rates and limit.

## Regressions

An independent model tester of this fix found two kinds of loss that release 0.3.0 did not have.

| Symptom | Cause | Fix | Test in `RateEnforcerTest` |
|---|---|---|---|
| Bursts at 95% of a tunnel's `peak_rate` lost up to 82 packets in most moves to a target that stalled for 100 to 150 ms | The levels applied at the time of the import, so the refill until then was lost | They apply at the start of the acquire, which precedes the export | `MovedBucketRefillsWhileItsReleaseWaits` |
| A quiet tunnel lost 44 packets in 24 moves while another exceeded their tenant's `peak_rate` | Its part started without a burst, and the import could only lower the credit | Its credit moves too | `QuietTunnelBringsItsCreditAlthoughItsTenantExceedsThePeakRate` |

The quiet tunnel now loses nothing in 48 moves. The stalled target still loses 10 to 28 packets in 3 of 50 moves, as 0.3.0 did in 2 of 40. That loss [has other causes](stall-backdates-a-batch.md).
The earlier start adds a few milliseconds of the rate to each move: the table's first two rows are now 2.06, at four moves a second.

## What remains

The time from the acquire to the export then refilled the buckets twice. With a source that stalled for 200 ms in one move a second, another model tester got 1.14 to 1.25 times the `peak_rate`, and 1.25 with release 0.3.0.
Each request now carries the time since the acquire, the source adds the time since it read that request, and the levels apply at that lower bound on the export (`PeakShareTest.SlowReleaseDoesNotRefillAMovedBucketTwice`).
If either node lacks the field, they apply at the acquire. In one run of that tester's case, inbound fell from 1.12 to 1.02 times the rate, but outbound only from 1.23 to 1.21. Two causes remain:

| Cause | Why it stays | Test in `PeakShareTest` |
|---|---|---|
| The source does not know how long the latest request waited in its socket, which is up to the 50 ms between requests | Timestamps on that socket cost a clock read for every packet of a direct node's machine | `KnownIssueWaitOfTheLatestRequestRefillsAMovedBucketTwice` |
| Outbound packets that wait for the release are admitted on the target's full bucket | Metering them after the release would let a flood fill the worker's shared queue. That was not built | `KnownIssueOutboundPacketsThatWaitForAReleaseGetANewBurst` |

The scheduler subtracts the tenant's committed traffic from its `peak_rate`, and takes that from the reports of the workers that hold its tunnels. The target's first report omits a new tunnel's,
so the parts are too large for a few hundred milliseconds, and the debt misses that traffic too. That is the surplus in the table. With a tunnel that commits 1.6 of its tenant's 2 Mbit/s, 2.5 moves a second gave 3.3 before this fix and 3.5 after it
(`SharedCommitmentTest.KnownIssueCommittedTrafficOfAMovedTunnelIsMissingFromThePeakRate`).

No fix was built. Adding the tunnel's commitment to the reports would count it twice while one of them includes it, and so drop packets below the rate.
An exact fix needs each tunnel's committed traffic in the reports, which now list only the tunnels that have an excess.
