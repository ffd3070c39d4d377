# A deposed scheduler kept sending shares

**Found by** an independent model tester of recorded traffic under faults.

**How it showed.** The scheduler's controller was cut off from the store, and another took over. A tunnel then moved, and lost 8 to 55% of its packets within a shared commitment until the repair.

**Cause.** The old scheduler could not see the loss of its lease, and kept dividing by its last state. Nodes took shares from any controller.

**Fix.** A node takes shares only from the sender of its latest directive, to which it also reports. Directives are ordered by the store's revision, and each new scheduler sends one to every node.

The scheduler's directives about outside links had no order either, which was found by reading. They now carry the lease's epoch. A front end ignores a lower one until the last directive has expired,
because a restore or a rollback can lower the real epoch.

**Tests.** `PeakShareTest.NodeIgnoresTheSharesOfADeposedScheduler` and `FrontendPolicyTest.IgnoresADeposedSchedulerWhileItsSuccessorAnswers`.
