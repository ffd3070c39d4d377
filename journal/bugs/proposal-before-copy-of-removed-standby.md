# A record was proposed while its copy was still on the way to the standby

**Found by** the simulator in CI: "record ... is proposed before its copy is confirmed".

**Cause.** A node was drained, so a tunnel lost its fallback, and the removal of its standby was due 0.4 s later. An IKE request arrived just then.
The controller sent the new record to the standby, and removed the standby from the placement. The committer tested for a standby at every step of its wait,
so it now found none, and sent the proposal to the owner in the same instant as the copy. No record was lost in that run.

**Fix.** The committer decides once whether to wait. After it has sent a copy, only the confirmation or the timeout of 0.5 s ends the wait.

**Rejected.** Exempting a removed standby in the monitor would have loosened the check. Delaying the copy while a placement is being published would have missed a standby whose node is evicted.

**Cost.** If the standby fails during a commit, that commit waits for the whole 0.5 s, even if the node is evicted sooner. Later commits do not wait.

**Test.** `SessionCommitterTest.RemovalOfTheStandbyDoesNotEndTheWaitForItsCopy`.
