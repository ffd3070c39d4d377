# Each rise of a share brought a new burst

**Found by** an independent model tester of the [fix for moves](move-below-tenant-peak-rate.md): at five moves a second, a saturated tenant got 26 of 20 Mbit/s.

**Cause.** A worker's bucket gained 250 ms of whatever its part rose by, even if the worker that lost that part had spent it.

**Fix.** The scheduler follows the bucket that the tenant would have on a single worker, from the reported demand. While that is empty and the demand exceeds the rate, shares say so, and a part that rises for a move adds no credit.

| Option | Result |
|---|---|
| Never add credit | [A shift lost committed packets](../shared-commitments.md#buckets) |
| A worker remembers what it spent | Not built: each other worker would still give a burst |
| The scheduler's bucket, also for shifts of demand | An independent model tester's bursts at 150% of a committed and peak rate of 8 Mbit/s got 6.6 instead of 7.6. The burst had made up for the delay of the share |
| The scheduler's bucket, until it has refilled | The same tester's moves lost 23 to 83 committed packets, 3 s after the demand had fallen to 95% |
| The scheduler's bucket, for moves (kept) | One tunnel that offers 15 Mbit/s under a `peak_rate` of 5, and moves every 210 ms, got 11.0 in two runs before, and 5.6 to 6.6 in three runs after |

**Cost.** About 35 bytes in each share. While a tenant is above its `peak_rate`, its tunnels start on a new worker without a burst.

**Tests.** `RisingShareBringsNoBurstThatTheTenantHasExhausted`, `FirstShareBringsNoBurstThatTheTenantHasExhausted`, `ShareThatFollowsAShiftAlwaysBringsItsBurst` and `WorkerWithoutAShareGainsNoCredit` in `RateEnforcerTest`, and
`SharedCommitmentTest.BurstIsExhaustedOnlyWhileTheDemandExceedsThePeakRate`.

## Shifts of demand

A shift brings no burst while the tenant has a [debt of forwarded traffic](small-peak-rate-exceeded.md) (`ShiftOfDemandBringsNoBurstWhileTheTenantHasADebt`).

## Overdrafts and returning tunnels

Expedited packets could overdraw the part of each new worker, and a tunnel that returned within about 200 ms found credit at its source. The [levels of the buckets now move](move-refilled-peak-rate.md) with the tunnel.
