# DSCP 46 traffic exceeds the tenant's peak rate

**Found by** an independent model tester of capacity: marked traffic got 11.12 Mbit/s under a `peak_rate` of 5, continuously.

**Cause.** Expedited packets may overdraw a bucket by 250 ms. `RateMeter::change_rate` cut the debt to one bucket, and every share, five times a second, called it. The shared commitment's bucket had the same fault.

**Fix.** A change of rate keeps the overdraft in bytes, and a worker that has one gets less of the burst allowance that comes with a higher share.

The first version limited the repayment to 250 ms at the new rate. Another independent model tester rotated marked bursts over four workers, whose falling shares cancelled the debt, and got up to 8.37 Mbit/s.

**Tests.** `RenewedShareKeepsTheOverdraftOfExpeditedPackets` and `LowShareDoesNotCancelAnOverdraft` in `RateEnforcerTest`.
