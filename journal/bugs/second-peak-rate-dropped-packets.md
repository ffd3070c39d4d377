# Setting a peak rate again dropped packets far below it

**Found by** an independent model tester of recorded traffic under faults.

**How it showed.** A tenant's `peak_rate` of 20 Mbit/s was removed and set again. Its constant 8 Mbit/s then lost 200 ms of what exceeded the tunnel's own commitment.

**Cause.** A worker samples a tunnel only while its tenant has a share. The first sample afterwards divided all traffic since the last one by one interval, which left nothing of the peak rate.

**Fix.** The first sample after a time without a share only sets the baseline, as for a new tunnel.

**Test.** `PeakShareTest.ReportOmitsTrafficFromTheTimeWithoutAShare`.
