# A node aborted if its takeover was confirmed during a release

**Found by** the simulator, in a run with overlapping faults.

**How it showed.** The check `can_release(epoch)` failed, which ends the node.

**Cause.** A takeover yields to another worker of its own epoch until a controller confirms it. It had accepted such a request and named that worker as its successor, and was waiting for the end markers. The confirmation arrived meanwhile, and forbade the release.

**Fix.** An accepted release stays permitted until the fence changes. The result is the same as if the confirmation had arrived just after the release.
Cancelling the release instead would leave a tenure whose ledger names another successor. Ignoring the confirmation would leave the takeover limited if the other worker never steers.

**Cost.** None.

**Test.** `OwnershipTest.TakeoverFinishesAReleaseThatItAcceptedBeforeItsConfirmation`.
