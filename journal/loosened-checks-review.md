# Review of the loosened checks

## Problem

Several checks were relaxed after they had failed, and some mutants were deleted because no seed detected them. Each change may have hidden a failure of the product.
A language model that made none of those changes reviewed them. No person has reviewed these verdicts. A verdict that names no run rests on reading.

## Mutants

| Mutants | Now |
|---|---|
| Eight for store outages, and four that `make test` was allowed to miss | Already restored, each with a unit test. `scripts/check_mutants.py` exits with an error for any undetected mutant, and `make test` passes that on |
| `two_commits_at_once`, `standby_drops_proposals`, `takeover_discarded_early` | Restored. A unit test detects each |
| The six of [witness sets](owner-chosen-witnesses.md) that survived their seeds | Added. A unit test detects each |
| `no_joint_quorum` and `duplicate_ike_auth`, which were deleted earlier although their rules exist | Restored. A unit test detects each |
| Six whose first detecting seed was between 877 and 9,425 | Each names a unit test instead, because every change of the simulated code repeated that search. Other mutants still show that the simulator checks the same properties |

## Checks that hid a failure

| Change | Evidence | Now |
|---|---|---|
| The ledger's property test no longer required a recovery in every seed | 4 of its 100 seeds recover nothing although every witness answers. In each, rival claimants split the votes during a change of the witness set | `SoleClaimantRecoversEveryLedger` requires it without rivals. `KnownIssueTwoClaimantsDuringTheCopyGetNoCounters` |
| The P3 monitor excuses the rekey of a first child SA | Without the excuse, seed 136 failed. The gateway acknowledges a child SA that carries nothing | `KnownIssueBackupAcknowledgesAnUnusableChild`. The excuse stays, as the bound of that issue |
| The simulated peak rate allows a burst for each move (0c98589e, 6f7c1f6d) | With a move each second, a tenant whose commitment equals its peak rate gets 1.21 times that rate for a minute. The promise was 1.1 | `KnownIssueMovesExceedAPeakRateThatIsAllCommitted`. A new test applies the limit of 1.1 without such a commitment |
| A failover that cuts shares was renamed to a shift of demand (d166e3d1) | The old assertion still fails | `KnownIssueFailoverCutsSharesIfNoWorkerHasRoom` again, with the newer bound of 1 s too |
| A peak rate without a scheduler, or in a large surge, became a condition of the promise (d166e3d1) | Both exceed the limit in the fluid model | `KnownIssueTenantExceedsItsPeakRateWithoutAScheduler`, `KnownIssueSurgeOfManyIdleTunnelsExceedsThePeakRate` |
| `noisy_neighbor` runs only on the direct path (79207aef) | The relay's flood filter was deleted, and the manual says that every tunnel then loses packets. Not run: it needs 14 cores for its flood | `test_flood_on_the_relay_takes_no_committed_packets` is expected to fail |
| The audit's store outage omitted a node that receives nothing | It was a known issue, which is [fixed](bugs/node-that-receives-nothing.md). In one run with two such faults, the outages were 0.84 and 0.95 s, and every promise held | The audit has that fault again |
| The benchmark's test of falsified output accepted any loss (24e05d56) | It followed a run that lost 2% for an unknown cause | The limit of 0.2% is back. Not run: it needs 11 cores and huge pages |
| `zone_loss` may fail with an outage of up to 9.5 s | It is a listed known issue, and is reported as `xfail`. An independent run took 11.5 s, which exceeds that bound and so fails | Unchanged. The bound must not be raised |
| Most end-to-end tests have a `failure_timeout` of 2 s (755c68b0) | It hides that a busy node is evicted after 150 ms without a core (`ReportsSteadyWorkerAfterHalfTheTimeout`). The known issue said 300 ms | Unchanged, because a busy host would fail every test. Tests with the marker `failure_detection` and all of `make acceptance` keep the default, and the simulator checks each eviction |

### Why these stay open

**The split vote.** Without a change of the set, a claimant that hears every witness resolves a split by a fixed rule. During a change from set A to set B, that rule was tried on paper, and is unsafe.
The owner may have abandoned B for a third set, and then a claimant may have won with a quorum of A. Or it may have moved to B and begun the next change, and then one may have won with a quorum of B.
If the notices were lost, A and B give the same answers in both cases. So each claimant takes no counters, and the tunnel is rekeyed. A fix needs a second round of votes.

**The rates.** A debt can be repaid only by dropping committed packets, or by carrying each bucket through a move, which [the fair rate](fair-peak-rate.md) removed because it was never exact.
A fair rate without a scheduler needs another process to compute it. Neither was attempted here.

## Checks that hid none

| Change | Reason |
|---|---|
| The simulated peak rate allows for one packet (9b0d2275) | At 8 kbit/s one packet is 0.7% of the measurement, and the tolerance was 0.5% |
| Members that `store repair --lost` gave up must be stopped (6ea8b6d7, dc7dfbc7) | A majority cannot tell a forced repair from the loss of one member, so no gateway can avoid it |
| The tests' IKE initiator retransmits after 10 s (2f525742) | RFC 7296, section 2.1, requires that. It can hide a request that is dropped without a fault, but none was in 32 timed exchanges: the slowest took 0.09 s |
| Large packets are repeated for longer (026e8b61) | The timed variant of that test keeps the old limit, and its three cases passed on the relay |
| A repair may take effect at its first `fsync` (460317b6) | The test still requires that the crash happened, and checks the promises after it |
| The simulated store outage exempts tunnels that move back (9ba9d2a5) | Without the exemption, seed 245 failed after such a move, which the manual describes. The check of packet loss still covers those tunnels |
| A rollback test ignores a failed `cluster show` (957c6c65) | Its only controller restarts by design. It still waits for the same text, and a crash now fails the teardown |
| The audit exempts route changes while no controller runs | The manual excludes them. The change must still apply once the controllers have recovered |
| `test_tunnel_events.py` ignores "the peer refused a child" | After 12 s, only the two devices with a wrong ESP proposal or subnet had that event, once each, and it was true |
| Four comparisons of a tenant omit its two enforced rates | They are computed from the quotas, which are compared, and from the pool's free capacity |
| The 0.5.0 snapshot ignores `coverage`, `key_exchange` and the enforced rates | Each difference was printed. `coverage` is `none` because the child SA is being replaced. Only the backup changes the others: it has no IKE SA, and no session of 5 Mbit/s, which raises one default quota by half of that |
