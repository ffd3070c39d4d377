# Correctness in `make test`, wall-clock limits in `make acceptance`

## Problem

`make test` of 0.2.0 took 24 minutes, built two old commits from the git history, and failed on a contended host with no packet
lost. Each module waited up to 15 minutes for low steal time, which did not help when contention began later. It compiled the mutants
without running them, and never ran the audit against a cluster.

## One mechanism

| Option | Outcome |
|---|---|
| Mark every test with a limit `acceptance` | Rejected. `make test` would lose the safety checks of the same tests. |
| Copy each such test | Rejected. The copies would drift apart. |
| An environment variable that helpers read | Rejected. A test that uses a helper and lacks the marker would lose its limit silently. |
| Scale the limits by a measured host speed | Rejected. Contention comes in bursts, and the scaled limit is nobody's promise. |
| A fixture with two parameters, one of them marked (chosen) | A limit can be reached only through `timing`, and taking `timing` creates the acceptance variant. |

`ipsecgw-load --untimed` and `audit local --untimed` omit only what delay alone can violate. Loss still counts everywhere, and
no workload, fault duration or failure timeout changed. A hang still fails, after 30 s or more.

## Every moved or changed check

"Moved" means that `make acceptance` runs the same test with the same limit.

| Test | Check | Now | Left in `make test` |
|---|---|---|---|
| `test_edge`: raw ESP; routes and neighbors | Delivery within 3 s | Moved | Delivery within 33 s |
| `test_frontend_loss` (all with strongSwan), `test_kernel_esp`, `test_roaming` (laptop), `test_strongswan` | Outage under 3 s | Moved | Under 33 s. New: traffic resumes before a partition is repaired |
| `test_peak_rate` | Goodput at least 90% | Moved | Above 0 and at most 105% |
| `test_handshake_load`: flood | The flood exceeds the front end's 10,000 requests/s (`ike_overload`) | Moved | `source_limit`, no loss, new peers connect. `IkeQueueTest` has the rate in virtual time |
| `test_scenarios` (demo, small scenarios, signal, attached run), `test_package` (demo), `test_deployment`, `test_operations`, `test_thread_sanitizer` | P3's 3 s, P4's 90%, the generator's 99% | Moved | P1, P2, P5, P6, P4's loss, renegotiations, final reachability, generator drops |
| `tests/scenarios/*.yaml` | Minimums of rates (`pool.yaml`: 1,300 packets/s), maximums of durations | Moved | Every other bound |
| `test_slow_failure_detection_violates_p3` | `is_valid` | Moved | The P3 violation and the unmet bound are reported |
| `test_bench`: every gateway | All | Moved | The three tests of the harness's logic |
| `test_release_is_upgraded` | From ad12805, with loss excused at each front end's stop | Moved. From 0.2.0, with no loss excused | Restarts of every role under load |
| Store of an earlier release | Written by builds of 3d2ef01 and ad12805 | Moved. Written by 0.2.0 | New: `test_stored_data`, a snapshot from 0.2.0 with six kinds of resource |
| Marker `exclusive` | Five tests ran alone | Deleted. Acceptance runs every test alone | They run beside others |
| Wait for low steal time | | Deleted | |
| Mutants | Compile | | Each must be caught |
| Audit | Not run | Whole, in acceptance | New: 7 of its 19 episodes, without the 3 s and the 90%, with 6 s for a revocation in place of 1 s, and with 1 as each minimum count |
| Stall subtraction | Any stall of one CPU | Stricter. See `machine-stalls.md` | |
| clang-tidy | Also walked library headers | | The same checks and files. |

The simulator asserts P3's 3 s in virtual time under `make test`, as before.

Limits that remain by construction: a packet that takes over 5 s counts as lost, the last probe of a run has 3 s, and a node that gets
no CPU for the failure timeout is evicted, which loses packets. They need a host that stops a thread for hundreds of milliseconds.

The first whole untimed run had three workers, a load average of 85 to 133 on 32 cores, and 2 to 3 stolen cores when sampled. It passed
435 of the 436 tests whose programs were built. The flood test failed, because its sender shared a scheduling group with compilers
and stayed under the rate that it was meant to exceed. It now has a session of its own.

## Mutants

Seven mutants fail on fewer than one seed in 100, and two on about one in 9,000. Any change of the simulated code reshuffles the
seeds, so a pinned seed or a short range alone would turn unrelated changes red. A seed takes 44 ms, so the whole search costs about 18
core-minutes. The pin is therefore tried first and the search follows if it misses. The verdict is the same either way, and a stale pin
costs time. After the change of the eviction rule, three mutants needed 7,000 to
9,500 seeds each. Directed runs for those three would remove most of that cost, and are not written.

## Duration

| Change | Gain by itself |
|---|---|
| A plugin that keeps clang-tidy out of system headers | 16.7 to 5.8 CPU-seconds on `report.cc`. On a source and a header with planted faults it reports the same 14 findings |
| clang-tidy 22, which does that by itself (dropped) | 4.9 s, but only Debian's security suite has it, so its installation failed in a root from debootstrap |
| No builds of old commits | Two release builds of `ipsecgw` |
| One xdist worker for three cores, not six | 538 to 331 s, computed from the loaded run's durations with xdist's algorithm. 16 workers would give 290 s |
| ASan is built first | Its longest test runs beside every other step |

## The demo on two cores

Eight demos ran at once on pairs of cores, while the other 16 cores compiled and the hypervisor stole 2.4 to 2.8 cores. Such runs are
void, but they compare variants. Every failure was P4's throughput, with no packet lost.

| Alternating variants | Failed runs |
|---|---|
| 0.2.0, and the stricter stall subtraction | 4 of 12, and 4 of 12 |
| The default scheduler slice, and 100 µs for packet threads | 4 of 12, and 7 of 12 |

An earlier batch, with two to three times the stalls, failed 14 of 24. The shorter slice was a wrong guess: slow bins also occur before
the first move, and follow `machine_stall_ms`. With two demos at a time and 0.06 stolen cores, the unchanged demo passed 10 of 10
runs, and its worst bin was 96%.
