# A child SA outlives its lifetime while its rekey is unanswered

Superseded by [derived requests](../derived-child-requests.md), which says what holds now.

**Open.** Found by an independent model tester of the core, in release 0.3.0.

With a `child_lifetime` of 10 s, a device kept sending ESP and either left the gateway's rekey unanswered or answered it with TEMPORARY_FAILURE.
The child SA still carried packets after 40 s. It ends after `dpd_timeout`, or after the limit of postponed rekeys.

Only a refusal is compared with the expiry time. A timer was not added, because it would end working tunnels in a store outage, and after a takeover by a controller
whose clock is ahead. A fix must count only time in which the request was really transmitted.

One such design was built: drop an expired child's keys once a request of its IKE SA has needed a retransmission, and let the rekey restore the traffic. It ended the child in time, and was dropped because it broke two other promises:

| Test | Result |
|---|---|
| `test_field_case_01_rekey_collision_with_a_lost_request` (TU3): a child of 3 s must carry packets through a move and a failover while its rekey is lost | No traffic for the 30 s of the test's timeout, on both data paths |
| `SimulationTest.CollidingRekeysLeaveNoGapUnderLossDuplicationAndFailover`: children of 20 s with 15% loss | A gap in the traffic |

The first demands the opposite of this bug's test for the same messages, so no fix satisfies both. Likewise, `EndlessTemporaryFailureDoesNotKeepAnExpiredChild` requires an expired child to work through 200 postponements.
With the default lifetime, an unanswered rekey ends the IKE SA after 143 s, within the 6 minutes before the expiry.

`PolicyEnforcementTest.KnownIssueChildOutlivesItsLifetimeWhileItsRekeyIsUnanswered` shows it.
