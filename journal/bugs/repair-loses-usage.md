# A repair or restore loses unstored usage

**Found by** an independent model tester of the operator's tools.

**How it showed.** After an outage of 20 s and a repair, usage had 214 of 1,474 packets.

**Cause.** In a new generation, each node executes itself again, which discards its reports.

**Fix.** A node's counts outlive its generation.

- Before it executes itself, the node stops its workers, takes their last counts, and passes everything on in an anonymous file.
- Increments that no report has yet go to the next owner, because no scheduler can have counted them.
- A report may have been stored without an acknowledgement, so it keeps its owner and number, and the cursors decide. `CountedOwners` stores the list of owners whose cursors
  are complete, and keeps an owner on it for 10 minutes after its record. Reports of any other owner are freed uncounted.

Sending the old reports as new ones was rejected: up to 33 s of traffic would count twice.

**Regressions.** The first version also kept the counts of an evicted owner. An independent model tester of it found that a paused node then billed the backlog that it decrypted
but never delivered (732 packets for 633), so an eviction discards them again. The same tester had a report count twice after a scheduler of 0.3.0 erased its cursor.
A node now drops its former owners' reports at a directive from that release.

**Cost.** One write when nodes join, and one when former owners expire. A former owner's cursors stay for 10 minutes.

**Limit.** A store that starts empty has neither the list nor the tunnels, so counts that were unstored when every disk was lost are still lost.

**Tests.** `test_repair_keeps[usage]`, `NodeAgentTest.FailedOwnerLeavesNoCountsToItsSuccessor` and `TrafficTotalsTest.CountOnceTheReportsThatANodeKeepsThroughARestart`.

A restore of a backup that is ahead of the store takes the higher cursor of each owner with the totals (`RestorePlanTest.TotalsOfALaterBackupKeepTheirCursors`).
