# A child SA outlives its lifetime while its rekey is unanswered

**Open.** Found by an independent model tester of the core, in release 0.3.0.

With a `child_lifetime` of 10 s, a device kept sending ESP and either left the gateway's rekey unanswered or answered it with TEMPORARY_FAILURE.
The child SA still carried packets after 40 s. It ends after `dpd_timeout`, or after the limit of postponed rekeys.

Only a refusal is compared with the expiry time. A timer was not added, because it would end working tunnels in a store outage, and after a takeover by a controller
whose clock is ahead. A fix must count only time in which the request was really transmitted.

One such design was worked out, and not built: drop an expired child's keys once its request has been unanswered for 2 s, and let the rekey restore the traffic. It contradicts two tests.
`test_field_case_01_rekey_collision_with_a_lost_request` requires a child of 3 s to carry packets through a move and a failover while its rekey is lost, and
`EndlessTemporaryFailureDoesNotKeepAnExpiredChild` requires an expired child to work through 200 postponements. A longer grace period would satisfy the first, but not a lifetime of 10 s.

`PolicyEnforcementTest.KnownIssueChildOutlivesItsLifetimeWhileItsRekeyIsUnanswered` shows it.
