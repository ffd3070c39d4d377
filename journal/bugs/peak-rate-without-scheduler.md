# A tenant's peak rate ends without a scheduler

**Found by** a model's review of the manual's known limits, and reproduced on real nodes in virtual time: 3 s after the last share, a worker passed five times its part.

**Cause.** A part that nobody renews does not follow the demand, so workers dropped the limit rather than drop traffic below the total.

**Fix.** That matters only for a shared commitment, because the peak rate never applies to a tunnel's own. The scheduler now omits the committed share of a tenant that has none, and
workers keep such a tenant's last part for as long as they get no other.

**Cost.** Without a scheduler, that tenant's traffic above its tunnels' commitments cannot shift between workers.

**Test.** `PeakShareTest.PeakRateRemainsWithoutAScheduler`.

## With a shared commitment

Such a tenant was still unlimited after 3 s. Each share now carries its whole commitment, and a worker raises its last part to that. So no shift costs a committed packet.
Traffic above the commitment cannot shift. A share from a scheduler of 0.3.0 lacks the total, and is lifted as before.

**Tests.** `PeakRateBesideASharedCommitmentRemainsWithoutAScheduler` and `WorkerPassesTheWholeSharedCommitmentWithoutAScheduler` in `PeakShareTest`.

## With an extra rate

An independent model tester of shares showed that a booking for next month lifted a peak rate of 2 Mbit/s to the offered 6, because the total had the extra rate without its period.
Each share now lists the totals after the period's start and end, with their delays, so workers need no wall clock. The tester's script gives 2.01 Mbit/s.
A second tester found that the first version kept the raised part after the period's end (3.7 of 1 Mbit/s on four workers), so the commitment is now a separate minimum.

**Tests.** `ExtraRateTest.TotalExcludesAnExtraRateBeforeItsPeriod` and `TenantTableTest.PartFollowsThePeriodOfAnExtraRateWithoutAScheduler`.

## What remains

- Several busy workers can each pass the whole commitment, and together exceed the cap (`TenantTableTest.KnownIssuePartsExceedThePeakRateWithoutAScheduler`). A worker that hears nobody cannot tell a shift
  from added demand, so any lower limit drops committed packets. No rule of a worker can fix that: with a commitment of 16 and a cap of 20, it sees the same 16 whether another worker
  has 0 or 16. It must pass them in the first case, so both pass 32 in the second. Nodes could elect a second divider, but a partition between them brings the same case back.
- With a scheduler, a shift takes up to a second to reach the parts. That breaks no promise: tunnels' own commitments are spared, and a shift within a shared one has 2 s.
