# A worker's last report took the tenant's peak rate

**Found by** an independent model tester of recorded traffic under faults.

**How it showed.** A tunnel moved to a node that another of its tenant had left earlier. In 13 of 22 moves it lost 8 to 17% of its packets within 1 s, at 80% of the `peak_rate`.

**Cause.** A worker without shares stops reporting, and the scheduler kept its last report. Once the tenant had a tunnel there again, the departed tunnel's committed traffic was subtracted twice.

**Fix.** The scheduler removes a worker's report whenever it sends it no share. A report that was under way causes another such message.

**Test.** `SharedCommitmentTest.TrafficThatHasLeftAWorkerDoesNotCountWhenATunnelMovesThere`.
