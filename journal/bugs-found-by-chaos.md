# Bugs found by injecting faults into real processes

Partitions lasted 3.5 s, so an outage of that length would have lasted as long as the partition. The last four bugs of
the gateway were found by reading code and by a seeded unit test.

## In the gateway

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A move between two nodes that cannot reach each other stops the tunnel: 3.5 s, in 7 of 8 chaos runs | Steering switches before the release, which had one path | Releases also go through the target's witnesses | `TransferTest.CompletesThroughAWitness...` |
| A front end that returns makes the busiest tunnels lose packets | Its empty queue overtakes that of the previous egress by more than the peer's 32-packet window | Outbound packets wait for an echo from the previous egress | `TransferTest.KeepsOutboundOrderWhenAFasterFrontendJoins` |
| A front end that only the scheduler cannot reach is removed: 4.5 s. Messages between two separated controllers are lost | Control messages had one path | Another controller relays them | `RelayingTransportTest` |
| A node that one front end cannot reach loses that share: 3.5 s | Eviction needed two accusers | A lasting accusation of a single domain suffices | `MembershipFailureTest.EvictsNodeThatOneFrontend...` |
| A front end that is cut off drops its share of the shared ports: 3.6 to 4.6 s | Only a hung sibling was removed | It closes its edge | `scenarios/chaos.yaml` |
| After a machine's partition heals, its front end loses 3,000 packets in 0.4 s | It reopened its edge with the table of the controller that had been cut off with it | It waits until its table has the revision that a newly heard controller reported | `FrontendControlTest.TableIsNotCurrent...` |
| A node that front ends cannot reach rejoins and is given tunnels again: 2.1 s | Activation needed only witnesses | It stays joining until front ends reach it | `MembershipFailureTest.NodeThatFailedProbesStaysJoining...` |
| A clock step makes a controller rekey all of its tunnels at once | SAs aged by the system's clock | They age by a clock that follows a step at 10% | `LifetimeClockTest`, `tests/scenarios/degradation.yaml` |
| No load report reaches the scheduler | The transport's role check did not list the message. Simulated transports have no such check | It is listed | `MessagePermissionsTest` |
| A node without control connections keeps its tunnels, which cannot rekey | Only the scheduler accused it | It is evicted after 1.5 s, if the scheduler hears most nodes | `MembershipFailureTest.EvictsNodeThatLosesOnly...` |
| A node that keeps failing probes is evicted 267 times in 20 s | It rejoined at once | Exponential backoff and probation: 5 times | `MembershipFailureTest.NodeThatKeepsFailingProbes...` |
| Reordering on a link loses the records that span segments | The reader kept one partial record | It keeps up to 16 pieces per link | `LinkPortMtuTest.LosesNothingToReordering` |
| Sealing takes over 2 s on 2 of 1,000 seeds | In a pool of two, the only witness needed the scheduler's confirmation, whose timeout a late status restarts | A sole witness's lasting accusation suffices. All 1,000 seeds pass | `MembershipPropertyTest` |

## In the checker

| Symptom | Cause | Fix |
|---|---|---|
| 2,900 to 31,000 "duplicates" in 7 of 8 runs, beginning over 5 s into a starvation | The set of delivered indices bounded its memory by filling its oldest gaps, so a very late packet looked repeated | One bit per packet |
| An outage of 5.6 s in `node_death` on a busy machine | Its 130,000 lost packets amount to 0.65 s of traffic. The p99 delay was 11 ms before the fault, and each delay over 10 ms extended the outage by 100 ms, up to the end of the run | Short delays extend an outage only next to its losses, or while no packet is on time |
| A 100 ms bin that a fault had partly emptied counted toward a move's throughput | Only the affected packets were left out | The bin is left out |
| A second store member was killed while the first was still a learner | Recovery trusted etcd's learner metric | It waits until the member has started as a voter |

## The runs

Thirteen valid runs on fresh seeds, 61 minutes in all, each on its own 8-core virtual machine. The load nearly fills such a
machine, and their speeds differ. A fourteenth run was invalid, because its generator fell behind.

| | Result |
|---|---|
| Faults | 1,116, of which 556 overlapped |
| P1, P2, P6 | Held for 387 million packets and 17 million replays |
| P3 | Held: the worst outage of an isolated fault was 1.70 s, and every tunnel worked at the end |
| P4, loss | Held: 21,046 moves lost 0 packets outside outages |
| P4, throughput | **Violated in every run**, so each exited with status 1. The worst 100 ms within 1 s of a move had 43% to 79% of the offered bytes. The generator itself stalled for up to 107 to 296 ms, which suggests CPU contention; that is not proved |
| P5 | Held |
| Exempt faults | 344 renegotiations in all |

Memory was followed in three runs with `duration: 600s` and `spare: [controller-3, frontend-3, node-3]`, on a slightly
earlier build. It rises in steps. It leveled off in the first run, and ten minutes were too few to show that in the others.

| MiB after 200, 400 and 600 s | Controller | Front end | Node |
|---|---|---|---|
| Run 1 | 19, 20, 20 | 32, 33, 34 | 15, 15, 16 |
| Run 2 | 17, 19, 20 | 16, 47, 47 | 16, 20, 25 |
| Run 3 | 20, 20, 22 | 13, 37, 42 | 20, 39, 37 |

A run on 32 idle cores then passed every promise. `machine-stalls.md` has the experiment that attributes the slow bins to
the kernel's scheduler.

One observation is unexplained. The 20-minute run, at a load average of up to 150, charged 4.1 s to an isolated kill of a
front end (seed 2495654545, at 111.6 s). Its last lost packet was sent 0.3 s after the restarted front end opened its
ports, and 306 ms before the next fault paused a node. The generator lagged by up to 487 ms in that run, so the packet may
belong to the next fault, or a joining front end may lose one. None of the valid runs showed it. The
[audit](promise-audit.md#two-old-outages) later found how a joining front end could.
It was not reproduced. `full-scale.md` explains why an overloaded machine yields outages of just over 4 s.

## Outage by fault

These are from the runs above, before release 0.2.0. The last column names a further test of each fault.

| Fault | What tenants see | Outage: median, worst | Test |
|---|---|---|---|
| Node killed or paused | Its tunnels stop, and resume on other nodes | 0.44, 0.62 s | `node_faults.yaml` |
| Node restarted before detection | The same | 0.28, 0.44 s | `chaos.yaml` |
| Two nodes killed, which may be owner and witness | The same | 0.64, 0.80 s | `MembershipFailureTest` |
| Node cut off, in both directions or one, or from other nodes only | The same | 0.44, 0.69 s | `partitions.yaml` |
| Node answers heartbeats but reaches no front end | The same. It gets no tunnel until front ends reach it | 0.43, 0.62 s | `partitions.yaml` |
| Node cut off from one front end | Its tunnels lose that front end's share until they fail over | 1.39, 1.50 s | `partitions.yaml` |
| Node cut off from the controllers | Its tunnels fail over after 1.5 s. One that was being moved or rekeyed may stop until then | 1.43, 1.70 s | `MembershipFailureTest` |
| Two nodes separated | A move between them pauses longer | 0.13, 0.35 s | `TransferTest` |
| Any process separated from one controller | Nothing: another controller relays | 0.12, 0.26 s | `RelayingTransportTest` |
| Front end killed | Its share of the packets is lost | 0.31, 0.45 s | `test_frontend_loss.py` |
| Front end paused | The same, until a sibling kills it | 1.26, 1.39 s | `test_frontend_loss.py` |
| Front end cut off from nodes, controllers or both | The same, until it closes its ports | 0.51, 1.43 s | `test_frontend_loss.py` |
| Controller killed, paused or cut off | IKE and API requests wait for the takeover | 0.09, 0.20 s | `role_faults.yaml` |
| Store leader killed, paused or cut off | IKE and API requests wait for the election | 0.02, 0.12 s | `test_store_faults.py` |
| Machine killed, paused or cut off | The effects of its roles together | 0.73, 1.51 s | `machine_loss.yaml` |
| Controllers' clocks step by 2 h | Nothing, unless a certificate is invalid at that time | 0.13, 0.36 s | `degradation.yaml` |
| Every link duplicates 10% | Nothing | 0.14, 0.26 s | `degradation.yaml` |
| Every link loses 3% and reorders 10%, for 2 s | Packet loss while it lasts | 2.05, 2.21 s | `degradation.yaml` |
| The whole cluster is starved of CPU for 2 s | Loss and delay until the queues have drained | 2.86, 3.55 s | `degradation.yaml` |
| Two to four of these overlap | Tunnels may stop until a fault is repaired, and get new SAs if their counters are lost | 0.47, 6.06 s | `chaos.yaml` |

Memory was followed for 20 minutes at a tenth of the packet rate, through 351 faults, 6,730 moves and 47,457 rekeys. The
faults restart processes, so this bounds growth only over several minutes. That run was on an overloaded machine and is
invalid for timing.

| Largest process, MiB | Minutes 0-5 | 5-10 | 10-15 | 15-20 |
|---|---|---|---|---|
| Controller | 23 | 25 | 25 | 26 |
| Front end | 34 | 38 | 36 | 36 |
| Node | 20 | 21 | 19 | 20 |
| etcd | 136 | 189 | 147 | 118 |

## A resumed node delivered stale packets on the direct path

In the first `chaos.yaml` on the direct path, both pauses of 3.5 s that included a node gave outages of 3.6 s. The other single faults stayed below 1.5 s.
The tunnels had failed over in time. But the evicted node then resumed, encrypted its backlog with sequence numbers that it had reserved, and sent it. On the
relay, a front end drops what an evicted node sends. No number was reused, but a packet that arrives 3.5 s late counts as an outage.

A worker that has made no progress for four failure timeouts now discards its input and its queued output. Asking the witnesses before each send would
also be exact for shorter pauses, but would add a ledger round to every outbound packet. A pause between that check and the system call that follows it can still
release one batch late.
