# A front end stopped without a handover to a sibling that was starting

**Found by** an independent model tester of the operator's tools.

**How it showed.** In 1 of 5 rollbacks, a machine's second front end exited at once, and 86 packets were lost.

**Cause.** It began a handover only if its sibling had already answered as healthy. A front end of 0.3.0 does not report its readiness, so the cluster was ready before that answer.

**Fix.** Any running sibling starts the handover. With that alone, 4 of 16 rollbacks still lost 10 to 25 packets: a stopping front end no longer probed its sibling, so it never saw it healthy, and closed its sockets with full queues.
It now keeps probing, and none of 16 rollbacks lost a packet.

**Cost.** Beside an unhealthy sibling, a stop takes 0.6 s longer.

**Tests.** `test_stop_waits_for_a_sibling_that_is_not_yet_healthy` and `SiblingWatchdogTest.ProbesAloneFollowASiblingThatBecomesHealthy`.

## A sibling that had not finished its start

**Found by** an independent model tester of the operator's tools, after that fix.

**How it showed.** A front end that was stopped 0.3 s after its sibling's start lost 0.8 s of packets. Six trials with 0.3 to 1 s between the two lost 0.4 to 1.7 s on a busy machine, and none lost a packet with the fix.

**Cause.** A sibling was visible only once its watchdog was open, which follows the calibration. And the handover lasted 0.6 s, however long the sibling still needed.

**Fix.** A front end holds a second abstract socket from its start until it is first ready. One that is told to stop stays in full service while such a socket exists and no sibling is healthy, and only then hands over.
Opening the watchdog earlier would let a sibling kill the process during its calibration.

**Cost.** Beside a sibling that cannot finish its start, as without controllers, a stop takes 30 s longer. A second signal ends the wait.

**Test.** `test_stop_keeps_forwarding_until_a_sibling_has_started`.

## A dead sibling counted as healthy

**Found by** that test, which failed in three of ten runs.

**Cause.** If a sibling exited between its answer and the reading of it, the next probe could not connect, and nothing replaced the answer. The survivor then did not wait for a restart,
and would have closed the machine's last edge if it missed most nodes.

**Fix.** A probe that cannot connect clears the answer.

**Test.** `SiblingWatchdogTest.SiblingThatExitsAfterItsAnswerIsNotHealthy`.

**Still open.** An independent model tester of this fix stopped a front end 0 to 30 ms after its sibling's `exec`, and lost 0.6 to 1.1 s of packets. A restart of the starting sibling during the wait cost 0.5 s.
The announcement exists only once the program has read its file. Covering that needs a fixed wait in every stop of a lone front end, which was not built (`test_stop_waits_for_a_sibling_that_is_still_loading`, expected to fail).
