# A front end stopped without a handover to a sibling that was starting

**Found by** an independent model tester of the operator's tools.

**How it showed.** In 1 of 5 rollbacks, a machine's second front end exited at once, and 86 packets were lost.

**Cause.** It began a handover only if its sibling had already answered as healthy. A front end of 0.3.0 does not report its readiness, so the cluster was ready before that answer.

**Fix.** Any running sibling starts the handover. With that alone, 4 of 16 rollbacks still lost 10 to 25 packets: a stopping front end no longer probed its sibling, so it never saw it healthy, and closed its sockets with full queues.
It now keeps probing, and none of 16 rollbacks lost a packet.

**Cost.** Beside an unhealthy sibling, a stop takes 0.6 s longer.

**Tests.** `test_stop_waits_for_a_sibling_that_is_not_yet_healthy` and `SiblingWatchdogTest.ProbesAloneFollowASiblingThatBecomesHealthy`.
