# A lowered rate kept the overdraft of the old one

**Found by** an independent model tester of the [previous fix](expedited-traffic-exceeds-tenant-peak.md), which caused it.

**How it showed.** A tenant's `peak_rate` fell from 10 Mbit/s to 100 kbit/s during expedited traffic. Its traffic at half the new rate was dropped for 26 s, also within a shared commitment.

**Cause.** A worker keeps an overdraft in bytes when its share falls. It cannot tell a share that moves to another worker from a total that falls.

**Fix.** An overdraft of more than 500 ms expires after 2 s, once four intervals between shares have had demand. The bucket then restarts empty.

The first version expired it on idle workers too. In a developer's review, marked bursts of 0.8 to 1.1 s that rotated over four workers then got 5.3 to 6.1 Mbit/s under a `peak_rate` of 5.
They got 5.0 to 5.4 without any expiry, and get 4.4 to 5.6 now (four or five runs each, on a busy machine).

**Cost.** A tenant that keeps a little excess traffic on a worker, and whose expedited bursts return there after over 2 s, does not repay 250 ms of the earlier share. Each packet above its tunnel's commitment sets one more flag.

**Second fix.** The drops still lasted about 2 s, where 250 ms are promised. Each share now carries the tenant's totals, and a worker scales an overdraft by the factor by which its total falls.
On a local cluster, after a change from 10 Mbit/s to 500 kbit/s, traffic at half the new rate started 300 ms later. It lost packets for 1.25 s before, and none now (one run each).
The expiry remains for a share that stays low under an unchanged total, and for a scheduler of 0.3.0.

**Tests.** `LoweredPeakRateDropsNothingAfterAQuarterSecond`, `OverdraftOfASharedCommitmentFallsOnlyWithItsTotal`, `OverdraftOfAHigherPeakRateExpires` and
`OverdraftOfAnIdleWorkerExpiresOnlyAfterTrafficResumes` in `RateEnforcerTest`.
