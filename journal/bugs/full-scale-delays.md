# The delays that failed P4 at full scale

## Problem

Thirteen runs of `full_scale.yaml` had failed P4 without losing a packet ([the earlier attempts](../full-scale.md)). The working
guess was that a drain starts too many moves at once. **It was wrong**: the limit per worker is now four times higher.

Two instruments replaced the guessing: three seconds of `sched_switch` events from all cores during a drain, and a temporary log of
every packet that took over 4 ms. The tunnels of a slow episode show its origin. If they are on all nodes, a front end stalled.

## Causes

**A front end could not leave its core.** Episodes of 20 to 45 ms on all nodes came at multiples of 1.04 s. A system daemon of the machine ran for
40 ms at that period, at a high priority and for 19 ms without preemption, on whichever core was idle. Each front end and
generator thread had exactly one core, which had looked like the best isolation. They now share 13, and move away at their next wake-up.

**Witness changes came all at once.** Draining or returning 50 nodes changes the witnesses of over a hundred, in one pass of the scheduler.
Each change copies a ledger and wakes five nodes. In four cycles of draining and undraining, the busy nodes stalled for 27 to 43 ms about
2 s after each undrain, when the rebalancing was due. Such changes now run 12 at a time. The first version stopped a rebalancing at the limit,
and it then converged too slowly. The second exempted it, which is how its stalls were found.

**The nodes' cores were 80% busy.** Workers woke up 107,000 times a second, and 800 of those wake-ups in 3 s waited over 3 ms.
The kernel serves the light threads first, so the busiest workers waited longest. Control threads took 2.1 of the 9.1 cores. A node's gRPC keepalive
now runs every 30 s in place of 2 s, and its load summary shares the write of a status. By themselves these two took the nodes from 8.16 to
7.50 cores, in one run each.

## Runs

| Changes | Busy node drained | Worst bin | Outages of the three nodes, ms | Drain, s | p99 pause, ms |
|---|---|---|---|---|---|
| Shared edge cores, fewer control wake-ups, the first pacing | No | 95.7% | 324, 315, 505 | 6.5 | 8.9 |
| The same. The scheduler was killed 0.4 s after that node's drain | Yes | **8%** | 444, 472, 601 | 5.9 | 20 |
| 64 moves per worker, commit priorities, unpaced rebalancing, random tunnel indexes | No | 93.0% | 460, 430, 575 | 7.6 | 6.1 |
| Paced rebalancing and traffic requests. The kill came 1.9 s after the drains | Yes | 91.7% | 419, 348, 618 | 7.2 | 14 |
| Commit 775b866. The hypervisor stole 5 cores, and the generator sent 70%, so the run is **invalid** | No | **59%** | 1,253, 1,153, 1,170 | 9.6 | 29 |
| The same. It stole over 4 cores, and the generator sent 75%: **invalid** | No | **56%** | 482, **3,381**, 915 | 10.9 | 34 |

The rows with a busy node are a copy of the scenario that always drains one with 92,000 packets/s, as one seed in four does. The 8% is
probably the kill's doing, whose probes saturate the nodes' cores, but that run had slow bins before it too. In the last row the busy nodes still had
delays of up to 20 ms, none of which cost a bin 10%. So the margin is small.

## Tried without gain

The first three were switched on a running cluster, in alternation with the default.

| Option | Result |
|---|---|
| Nodes also use the edge cores | The generator fell to 55 to 80% of its load |
| The nodes' control threads on the controllers' cores | 472 packets over 10 ms in 5 s, against none before. The daemon's episodes were not yet understood, and may explain it |
| Shorter scheduler slices for workers, or for busy workers | 3,400 to 9,200 packets over 8 ms against 10,000, within the spread of the four rebalancing stalls |
| All processes in one session, so that `nice` orders their threads (a whole run) | Half of the packets were lost, with four false evictions. The cause was not examined |
| A token bucket on requests for traffic reports | It starved the same nodes every time when summaries arrive in a burst, and was removed |
| Activations stored behind a failover's acquires | No visible gain: `acquired` was at 335 to 362 ms against 286 to 376. It stays because it is simpler |

## The missed goals

**Outage.** Detection takes 160 to 175 ms, and storing 2,000 acquires another 110 to 200. The controllers' profile is flat: 20% applies
watch events, 20% writes to gRPC and 17% reconciles tunnels. Only one record for a whole failover would remove that phase
([why it is not built](../full-scale.md#not-done)).

**Drain.** It takes 4.1 to 5.1 s on an otherwise calm pool. In the scenario it starts a second after 48,479 devices have reconnected, and a fifth of
each controller's time goes to sessions, against 4 to 7% for placement. A faster drain also needs more of the nodes' cores at once.

## The passing run at commit 7bb773b

The scenario connects 60,000 tunnels to 400 node processes, with over 200,000 `mixed` packets/s, a liveness check per
tunnel every 10 s, and over ten times the hourly rate of rekeys. It kills a node with 2,000 tunnels and 52,000 packets/s
and freezes another, moves a tunnel with 1 Gbit/s each way 20 times, moves 1,500 tunnels while they rekey, kills a third
node while 48,479 devices reconnect, drains 51 nodes, and kills the scheduler. It takes 3 minutes.

Every node is offered traffic, but about 90% of it is on three, because one machine cannot afford the wake-ups of 400
lightly loaded nodes.

A local cluster with 100 or more nodes gives 13 of every 32 cores to front ends and the generator, 6 to
controllers and etcd, and 13 to nodes.

| Figure | Goal | Measured |
|---|---|---|
| Outage: node killed, node frozen | 300 ms | 460 ms, 430 ms |
| Outage: node killed during the reconnects | 300 ms | 575 ms |
| Outage after the scheduler's controller is killed | P3's 3 s | 727 ms |
| False evictions | 0 | 0 |
| Full redundancy again, for the three nodes | 1 s | 0.61 s, 0.63 s, 0.83 s |
| Packets lost around planned moves | 0 | 0 |
| Worst throughput of a moving tunnel | P4's 90% | 93% |
| p99 pause of a move, with the machine's ordinary delay | 5 ms | 6.1 ms |
| Rekeys that overlapped a move | 1,000 | 1,359 |
| Drain of 50 nodes | 5 s | 7.6 s |
| Setups | 3,000/s | 2,999.8/s |
| Controller takeover | 1 s | 482 ms |
| Idle node's memory | 50 MiB | 6.9 MiB |
| Idle node's share of a core (`scenarios/idle_pool.yaml`) | 1% | 1.38% |
| Node memory per tunnel: connected; at each node's peak, with packet buffers | 8 KiB | 7.3 KiB; 49 KiB |
| Controller memory per tunnel | 16 KiB | 11.2 KiB |

Milliseconds from each fault of that run. The third node did not qualify for the
shorter timeout. Detection and the one store write per tunnel take about equally long.

| Step | Killed | Frozen | Killed during the reconnects |
|---|---|---|---|
| `evicted`: the node is marked failed | 169 | 165 | 263 |
| `sealed`: its ledger is stored | 237 | 233 | 423 |
| `rewitnessed`: it is nobody's witness | 307 | 271 | 522 |
| `acquired`: its last tunnel has a new target | 344 | 355 | 482 |
| **Worst outage** | **460** | **430** | **575** |
| `activated`: its last tunnel is stored as active | 509 | 533 | 684 |
| `reassigned`: every tunnel has a fallback again | 611 | 632 | 835 |

## The direct path, with standbys

Each row is one run with a fresh seed, on a 32-vCPU EPYC VM that ran nothing else. No run lost a packet in a move. Outages are those of the three nodes and the scheduler.

| Path and change | Stolen cores | Worst bin | Outages, ms | p99 pause, ms | Drain, s | Setups/s | Verdict |
|---|---|---|---|---|---|---|---|
| Relay, without standbys | 2 | 79% | At most 841 | 11.4 | 10.8 | 1,307 | **P4**, and void |
| Direct, without standbys | 0.5 | 96.5% | 1,304, 572, 1,082, **4,090** | 5.6 | 7.8 | 1,635 | **P3, P5**, and two false evictions during the setup |
| Standbys, and 17 cores for nodes | 0.2 | 95.4% | 1,775, 225, 337, 319 | 4.8 | 11.6 | 1,050 | Passed |
| The same | 0.3 | 97.6% | 185, 202, 449, 259 | 4.2 | 9.6 | 1,229 | Passed |
| No starvation of deadlines or of the drain's planning | 0.5 | 94.8% | 290, 222, 496, 1,597 | 5.3 | 7.4 | 1,012 | Every promise held. **953 overlapping rekeys** of the required 1,000 |
| Also the final [pacing of IKE timeouts](../power-loss-recovery.md) | 0.3 | 95.9% | 149, 194, 596, 1,838 | 4.4 | 9.4 | 1,092 | Passed |

**A bin falls when a thread on the packet's way waits over 10 ms.** The relay's one slow bin was in a move of the 1 Gbit/s tunnel, on a VM that stalled for 770 ms in all.
The direct path has no front end's thread on that way, and no bin of it fell. The 0% of release 0.2.0 did not recur, and is unexplained.

**The cores were divided for the relay.** A direct node also sends its packets. The edge used 5 to 7 of its 13 cores while the probes after a fault took the nodes to 12.6 of 13.
A direct cluster now gives the edge 9. The three outages of 1.6 to 1.8 s hit busy nodes that had not failed. In the first, the nodes used up to 16 of their 17 cores.
The two after the scheduler's kill came with shed packets, and were not traced. Those runs also have other changes of the same day, such as a batch interval of 400 µs.

**The count of overlapping rekeys is a race** between a device's rekey and the move that the tool requests next. It ranged from 953 to 1,338 of 1,500.

**A reconnect storm starved deadlines.** A shard ran overdue tunnels only while none was ready. The activations after the kill in the storm were stored after 10.5 and 22 s,
and a move's resends wait in the same queue. Every fourth step now goes to a tunnel that is 100 ms overdue, and the activations took 5.9 and 3.8 s.

**Two more runs failed at their start.** Siblings killed a front end that had opened its watchdog and not yet logged its start. It read the interfaces' speeds there,
which needs the lock that 400 starting nodes hold. It now reads them first.

**Setups depend on the pool's size.** With 30 nodes and no division of cores, the same 60,000 tunnels connected at 5,089 and 5,620 a second with backups and claims,
so those are not the main limit here. With 400 nodes, each controller's loop ran 60% of the time and waited 30% for one of the control plane's six cores.
With standbys and 30 nodes, huge pages for a controller's heap gave 4,505 and 5,086 against 4,063 and 4,226, in alternation, for about 1 KiB more per tunnel.

**The drain** of 7.8 s was about 1.5 s of planning, 4 s of moves and 2.3 s of witness changes. Those start only when the whole plan is stored, because a drain counts only then.

**Idle workers** take 3.4 to 3.8 cores in all, and the nodes' other threads 1.3. Not tried: sending a heartbeat with the answer to a mutual witness, which would also make all nodes wake up together.
A wrong guess was that ledger resends feed an overload: they were under 0.3% of the datagrams.
