# Scenario checks that were weakened or wrong

**Found by** a model reviewer who read the journal and the history of the checks. Unless a row says otherwise, the new runs are one each, on an idle 32-vCPU VM.

## Faults of the tests

| Test | Cause | Change | New run |
|---|---|---|---|
| `frontend_loss` failed on the direct path | All of its 1,000 tunnels fitted, so none was refused | It asks for 5,000, with the same traffic for each | Passed with 2,233 admitted, and with 107 on the relay. Three more runs on each path passed too |
| `full_pool` failed on the direct path in every run, also with 0.3.0 | A tenth of a core admitted 25 to 37 offices, and the scenario forges ESP for 50 | Nodes have 18% of a core, with the same events and limits. With 14%, two of three direct runs filled only 79.7% of the required 80%. With 25%, the direct path passed six of six, but the relay's front ends were full before its nodes | Three of three on each path. On only four cores, the relay filled 68 to 78%, probably because its front ends were full first |
| `full_scale` had 953 of the required 1,000 overlapping rekeys | Each move races with its rekey, and 64 to 89% overlap | A second round of 1,500 such moves. The minimum is the same, and P4 judges both rounds | 1,859 and 1,886 |

## Weakened checks

| Weakening | Now |
|---|---|
| `full_scale` ran only on the direct path | It runs on both. See [slow moves](slow-moves-on-shared-cores.md) |
| `node_death` and `fast_move` set their nodes' capacities | `calibrated_node_death` and `calibrated_fast_move` have the same traffic, events and limits without them. The first has ten workers on each node, so that one node admits its commitments. The direct path refused them with four and six. With ten it passed three of three runs on each path. The second [is refused](single-tunnel-saturates-worker.md). The original two keep their higher load on each worker |
| `shared_commitment` required 1 failed-over tunnel, not 50 | It requires 50. Its node may hold one large tunnel and no other, so it returns after the former end of the run, gets 64 tunnels and dies again. The new run passed with 151 |
| The same ran only on the direct path | Unchanged. Its one front end admits about 0.2 Gbit/s on the relay, so it must refuse 8. `tests/scenarios/shared_commitment.yaml` runs on both paths |
| The demo is smaller below 8 cores | `test_move_keeps_its_throughput_on_two_cores` has the former moves and load, and is expected to fail |
| `make test` had no limit of 3 s on real processes | `test_tunnels_resume_within_the_outage_limit` has it on both paths. It is in `make acceptance`, like every wall-clock limit, so that a busy host cannot fail `make test` |
| Nor P4's 90% | **Not restored.** It stays in `make acceptance`. One wait of 10 ms fails it, which a shared host causes by chance |
| `make test` could pass `full_pool` without overload | Such a run is reported as skipped, with the generator's rate |
| A failed test module could be void | It fails, because it may have checked safety |
| The relay had a third of its simulator seeds | Three times the seeds: 10,800, and 360,000 in `simulation-full`. The 10,800 passed |

## Checks that stay as they are

| Check | Reason |
|---|---|
| Eviction pacing, and the store's budget in the first pass of an hour | Both follow a changed design, and [tests with the former input and limits](../check-review.md#weaker-checks-that-were-restored) run beside them |
| The TCP test enlarges strongSwan's receive buffer | That buffer is the device's, and overflows with no flood. It hides no loss in the gateway |
| No test runs the direct path on a bond | **Still untested.** The test machines' kernel has no bonding driver |
| The delay threshold on separate machines rises to their [baseline](../separate-machines.md#a-baseline-for-delays) | It excuses only the delay that the network has without any event, and never a loss. Runs on one machine keep 10 ms. The passing runs there had less load than the failed ones, and were not repeated |

## Expected failures

`tests/acceptance/expected_failures.py` names a scenario, its data paths and the start of a failure's message. A run is `xfail` only if each of its failures matches, its figures stay within the entry's bounds, and it has no safety violation.
The first version had no bounds, and an independent model tester noted that a regression would have passed.
Marking a whole scenario was rejected, because a known slow move would then hide a new outage. `test_only_listed_failures_are_expected` checks that.
