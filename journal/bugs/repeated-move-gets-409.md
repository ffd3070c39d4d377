# The repeat of a completed move gets 409

**Found by** an independent model tester of recorded histories.

**How it showed.** The target was drained between the attempts.

**Cause.** The repeat compares `to` with the current node.

**Fix.** The repeat of an applied move waits until the tunnel is active on the node that is assigned now, and shows it there.

**Test.** `ConcurrentRequestsTest.RepeatOfAMoveSucceedsAfterALaterMove`.
