# The delays that failed P4 at full scale

## Problem

Thirteen runs of `full_scale.yaml` had failed P4 without losing a packet ([the earlier attempts](full-scale.md)). The working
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
([why it is not built](full-scale.md#not-done)).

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
