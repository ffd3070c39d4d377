# Tests that pass on every run and on two cores

## The store's size

One run of `make test` failed because the median of six samples of the store's records had grown by 5.2%, against a limit
of 5%. A watch of every write for 70 s showed no growth. Each session record swings between 1.6 and 3.2 kB in every rekey,
and its minimum stays between 1,607 and 1,625 bytes. The 200 tunnels rekey in step every 2 s, so samples a second apart
alternated between 760 and 866 kB, and their median depended on the phase.

| Statistic | Without a leak, late over early | With a leak of 16 bytes per rekey |
|---|---|---|
| Sum of each record's minimum in a window | 0.93 to 0.99 in 11 runs | Not detected in 2 runs |
| Median of the sessions' minima | 1.00 or less in 6 runs | 1.04 and 1.05, so detected in both |

The first guess was that the sum would do. It is noisy because a rekey collision hides one minimum. The test now limits
the median to 2%, and the sum to 5% for the other tables. The old limit corresponded to about 29 bytes per rekey.

The other assertions compared samples by index, which a slow sampler bunches, and needed a sample at the peak of the pages in
use. They now pair samples by etcd's compaction count, and bound the file by the records and the history that it must hold.

The scenario lasted 28 s, in which a slow machine completes fewer rekeys and compactions than the statistics need. It now runs until the controllers have counted 3,000 rekeys and etcd 15 compactions.

## The demo on two cores

The demo violated P4 in 4 of 10 runs on two cores, without loss. The cluster used 1.2 of them before the generator, and in
the burst of 20 moves with rekeys a packet of the busiest tunnel waited up to 56 ms for a core. These runs used eight pairs of cores
at once, while the machine's other 16 cores compiled.

| Variant | Failed runs | Worst 100 ms bin |
|---|---|---|
| 5 nodes, 3 controllers, 2 front ends | 4 of 10 | 66% |
| The burst spread over 2 s | 2 of 10 | 87% |
| The same, with a fifth of the offices' packets | 1 of 10 | 79% |
| One controller and a fifth of those packets | 0 of 10 | 90.4% |
| The burst after the busiest tunnel's moves, and a core for the data plane | 2 of 12 | 82% |
| That order, 4 nodes, 1 controller, 1 front end, a quarter of the packets (chosen) | 0 of 42 | 92% |
| The same, and a core for the data plane | 0 of 12 | 94% |

A core for the data plane gained too little to restrict every small local cluster. With 8 or more cores the demo is unchanged.

## A starved generator

At a load average above 100, five runs were invalid because the generator sent 52 to 89% of its packets, while every
promise held. With autogroup scheduling each process of a local cluster has the weight of a whole session, and the generator
shared one with pytest and all of its children. It now has a session of its own. On two cores, the fault `starve` also starved the
generator in one of two runs, and in none of six since the generator leaves that core.

## A contended host

The packaged demo once failed P4 on an otherwise idle machine, with no loss, a worst bin of 69% and a median delay of 8.5 ms. Minutes later the
hypervisor was stealing 60 to 80% of the CPU time, and two more runs passed with 94%. The stall monitor subtracts only stalls of 2 ms
or more on one CPU, and a packet needs several.

Repeating such a run, or excusing more delay, would make the verdict easier. Each module instead waits for low steal time before it starts,
which does not depend on any outcome. Contention that begins during a test can still fail it.

## Duration

`make test` took 33 minutes on 32 cores, of which clang-tidy took 7, the ASan build 4, its tests up to 9 and the end-to-end tests 8.

| Change | Gain by itself |
|---|---|
| Precompiled library headers in the sanitizer builds | The ASan build takes 33 core-minutes, where it had filled 32 cores for 4 minutes |
| The ASan simulator and replay tests run beside clang-tidy and the other builds | One of them ran alone for most of the 9 minutes. A split would have shortened its 100 rounds |
| Six shards each for the scheduler, shard and IKE tests | Each took 180 to 290 s under ASan on a busy machine, and their longest single test 77 s |

clang-tidy has no dominant check: the costliest takes about a tenth of a file's time, and every check walks the library headers.
More xdist workers were not tried, because they take CPU time from tests that measure outages.

## Races in the tests of a rollback

| Test | Race | Evidence | Now |
|---|---|---|---|
| `test_rollback_without_a_change_of_steering_is_detected` | Only a heartbeat, every 500 ms, gives the front end a mark of the lost writes. A fast host can finish the 100 writes between two | With a heartbeat every 5 s and 10 writes, 1 of 3 runs failed | It waits for four heartbeat intervals before the rollback. A rollback within one interval is a [known limit](bugs/store-rolled-back-by-repair.md) |
| `test_deleted_sa_does_not_restart_at_zero` | It sent its replays without waiting for the restarted front end | Its port was still closed in 1 of 8 failovers | It waits until the front end listens, so the replays always reach it |

## Failures on an overloaded host

The end-to-end tests ran at a load average of 80 to 200 on 20 to 32 cores. These failures each followed a long wait for a core, and no test was changed for them.

| Test | Failed runs | Cause |
|---|---|---|
| The small scenario `shared_commitment` on the relay | 7 of 12 | The front end fell behind the flood, so its [filter dropped committed packets](bugs/flood-filter-drops-committed-packets.md) of the flooding tunnels. The filter was active in every failed run, and in none that passed |
| `test_each_peer_lasts_through_rekeys_moves_and_a_node_kill` | 2 of 8 | The guest took 4 to 5 s to start its IKE rekey, which then crossed the gateway's child rekey. Libreswan 4.10 ignores a response while it has a request to answer, and reconnects |
| `test_keepalived_moves_addresses_until_the_repair` | 1 of 14 | On both front ends, the checks of their contact with controllers and nodes failed for a second. The [trial](outside-links.md) then reached its second phase, in which the faulty machine passes its check |

The same runs revealed a [crash at exit](bugs/crash-at-exit.md), which could fail any test that requires an exit status of 0.

## Tentative IPv6 addresses

`test_field_case_12_large_packets_are_never_lost_silently[direct-6]` once could not bind an address that it had just added. Even on loopback, an IPv6 address is tentative until a kernel worker has run.
While other processes created namespaces, 6 of 300 such binds failed, and none with `nodad`. The tests now add their IPv6 addresses with that flag.

Two later unit tests of `ProbeSockets` lacked the flag, and failed in 42 of 698 runs on a busy machine. The flag also only permits the bind: the same worker adds the local route, without which the address receives nothing.
`PrivateNetwork::run_commands` therefore waits for that route after every script, and 323 of 323 runs passed. A first attempt waited for any host route. It failed in 6 of 380 runs, because a /128 address has its prefix route at once.

## Independence from the machine's speed

Tests that forbid loss ran with the default `failure_timeout`, under which a stall of 150 ms evicts a node. Nodes calibrated their capacity, and the order of tests that share a cluster varied.

| Change | Evidence |
|---|---|
| A `failure_timeout` of 2 s and a fixed node capacity, except in tests of failure detection and in acceptance | At a load average near 100, 834 of 838 tests passed or failed as expected. Three of the other four depended on the old defaults. The fourth was an expected failure that passed |
| The same for generated deployments | `test_master_key_is_rotated` lost 329 packets to two false evictions at a load average of 180 before it |
| Stores and logs in `/dev/shm` | Not measured by itself |
| `--dist loadscope` | Dropped. One module took 526 s on one worker |
| `--dist loadgroup`, with a group for each shared fixture, and a worker for every two cores | 946 tests took 540 s on 32 cores, beside five other clusters |
| A set of cores for each worker | Not tried |

The longer timeout exposed a test that left systemd notifications unread until their sender blocked, and a `cluster up` that waited for nodes which the autoscaler had already stopped.
One failure that looked like load was a product bug: a pending DELETE did not follow a laptop's rekey request to its new port.

Two tests depended on chance:

| Test | Cause | Now |
|---|---|---|
| The scenario `partitions` on the direct path | Its minimum outage needs traffic on the cut link between one node and one front end. In 1 of 12 runs there was none, probably because the hash sent every flow to the other front end | A second fault cuts a link of the other front end. In 14 runs, 6 of the 28 faults lost next to nothing, never both of one run |
| `test_restore_reserves_the_vni_of_a_removed_network` | A paused node that is still a member delays a VNI's release only if it hosts the tunnel | The test waits for the eviction before the restore. It passed 6 of 6 runs |

## A rekey collision in the audit's peer

`test_short_audit_finds_no_violation[direct]` once lost every inbound packet of one tunnel after the crash of the whole cluster. The gateway and the audit's peer had rekeyed
the same child at once, and the gateway's response overtook its request. The peer saw no collision, and accepted a rekey of the child that it had just replaced. The gateway then waited for
the peer to delete its redundant child, which has no keys after a crash, while the peer kept sending on it.

The peer now refuses such a request, as RFC 7296 requires in sections 2.8.1 and 2.25.1. In an experiment that forced this order in every rekey by the gateway, the former peer
caused 55 violations in one run, and the present one none in 244 collisions.

## A second event after 5 s

`tests/test_tunnel_events.py` required one failure for each misconfigured device, and so had to finish within 5 s of the handshake. The gateway then requests the missing child itself, and the device's
refusal is another event. The tests now ignore that refusal. With a delay of 12 s, the former version failed and the present one passes.

## A tenant's enforced rates

`test_only_operator_sets_rates` compared a tenant before and after refused changes, and failed once because `enforced_max_committed_rate` had fallen by 250 kbit/s. That field uses a free capacity that is up to a second old,
so the first read still lacked a recent commitment. Tests that require an unchanged tenant now compare every field but the two enforced rates, which `test_apply.py` checks with a wait.
