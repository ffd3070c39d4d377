# Failovers were missing from the transfer history

**Found by** a review, and reproduced by an independent test. A dashboard test failed now and then.

**Symptom.** With one controller 0.1 s behind the store, 44 of 127 failovers were not in `/v1/pool/transfers`. In an outage of the store, nearly all were missing.

**Causes.**

- The history compared two versions of a placement, and took the source from the list of predecessors. A standby that reports before the shard's mirror shows the failure is adopted without predecessors, so the source was unknown.
- Only the scheduler watched, and it kept each group in memory for 0.5 s. A change or an absence of the scheduler lost them.
- The dashboard logged a response that ended within its body as a program error, which failed the same test.

**Fix.** Each placement now describes its last transfer: the previous worker, whether that failed, and the time. One function starts every later placement, so none can drop it.
Every controller keeps the transfers that the stored groups lack, and finds them in the placements when it starts. The scheduler writes them. A group stores each tunnel's epoch, so no transfer is listed twice.

**Rejected.** Writes by every controller would need a condition on all 100 groups, which exceeds a transaction.

**Cost.** About 35 bytes in each placement, and the epoch of each transfer in the history.

**Tests.** `TunnelPlacementTest.TakeoverThatIsReportedBeforeTheFailureKeepsThePreviousWorker`, `MonitoringTest.SuccessorStoresEachTransferThatTheSchedulerHasNotStoredOnce` and `MonitoringTest.TransferSurvivesTheRestartOfEveryController`.
