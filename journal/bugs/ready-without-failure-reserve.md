# The cluster was ready with half of its nodes lost

**Found by** an independent test.

**Symptom.** Two of four full nodes died. `is_ready`, the gate of every restart, was true while the others were committed to 150%.

**Cause.** The flag only asked whether each tunnel has a fallback. After a large loss, the scheduler names fallbacks without capacity, which is better than none.

**Fix.** The scheduler stores the refusals of admission's own tests with the free capacity: each node's reserve, the shared commitments, and each front-end group. Every controller lists them as reasons.
The write follows a repair's first commit at once, and a new scheduler writes nothing until it has loaded its reservations.

**Rejected.** Counting every lost node would block restarts in a pool that has capacity to spare. Repeating the arithmetic on each controller would need the scheduler's model there.

**Cost.** A full cluster whose nodes calibrate lower after a restart is not ready until it has more capacity or fewer commitments.

**Test.** `MonitoringTest.LackOfTheFailureReserveIsAnUnreadyReason`.
