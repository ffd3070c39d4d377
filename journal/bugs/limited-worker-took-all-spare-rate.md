# A worker that dropped one packet took all of its tenant's spare rate

**Found by** an independent model tester of recorded traffic, in two forms:

- After a transfer of 2 s, a tenant with bursts on 16 workers lost half of its packets without end, at a tenth of its `peak_rate`.
- While one tunnel exceeded the `peak_rate` outbound, another lost two thirds of the tenant's only inbound traffic.

**Cause.** Limited workers got all that nobody demanded, in every dimension, and idle ones nothing. The next burst on an idle worker was then limited too.

**Fix.** A limited worker's demand counts at most twice, as it did in a shortage. The rest is divided as if none were limited. Near the total, nothing changes.

In a model of 16 workers with bursts of 15 kB under a peak of 40 Mbit/s, the loss after the trigger was:

| Division | At 4 Mbit/s | At 12 | At 20 |
|---|---|---|---|
| All to limited workers | 64% | 33% | 20% |
| They count four times | 0 | 6.6% | 17% |
| They count twice (kept) | 0 | 0.6% | 6.7% |
| They count once, which [follows hidden demand too slowly](../shared-commitments.md#hidden-demand) | 0 | 0.4% | 3.3% |

**Cost.** Far below the total, the share of a sender that hides its demand grows about fourfold per step instead of at once. The worst shift of `follow_shifts` takes 1.75 s instead of 1.55.

**Tests.** `SmallLimitedClaimLeavesAShareForAnIdleOne` and `ClaimThatIsLimitedInAnotherDimensionTakesNothingMore` in `ShareDivisionTest`. `LimitedClaimGetsAllThatIsUnclaimed` required the cause, and now applies near the total.

**What remains.** A burst can exceed its worker's part while the tenant is below its total (`KnownIssueIdleClaimCannotBurstToWhatIsUnclaimed`), as the last column shows. Bursts at 150% of a committed and peak rate of 8 Mbit/s got 7.4 to 7.9.
A worker that is limited in one direction still counts its demand in the other twice.

No division can remove that. Two idle workers must each pass the whole unclaimed rate until they hear of the other, so together they pass twice that rate. An attempt gave every worker its demand and all that was unclaimed.
In the scheduler's fluid model, 16 workers then burst together for 0.4 s of every 1.2 s, and forwarded a mean of 408 Mbit/s under a `peak_rate` of 100, against 33 without it.
That model has no debt, but a debt is bounded at 0.5 s of the rate. An exact limit needs one bucket that every worker asks for each packet.
