# 400 nodes and 60,000 tunnels on one machine

## Problem

The brief's three failures appear only at full size, and nothing had run with more than about 50 nodes. Every number here is one
run on a 32-vCPU VM. There was no time to alternate versions, and most changes went in together, so their separate gains
are unknown unless stated.

[A later entry](bugs/full-scale-delays.md) finds the causes of the delays that these attempts left.

## Attempts

| | Changes since the previous attempt | Result |
|---|---|---|
| 1 | | 330 of 400 nodes ready after 60 s, and 89 removals of front ends. The host withheld most of the CPU time, so this says little. |
| 2 | Fewer wake-ups, merged probes, IKE_AUTH on any controller. 392,000 packets/s | Up in 90 s, at 1,339 setups/s. 255,000 packets/s delivered, at a p99 delay of 705 ms. Collapsed after 13 s, before any fault. |
| 3 | IKE batching, lower priority for nodes, one peak at a time. 203,000 packets/s | Up in 101 s, at 1,229 setups/s. Delivered the load at a p99 delay of 61 ms. Collapsed 1 s after the first eviction. |
| 4 | Control streams read ahead, and 8 front ends in place of 6 | Up in 47 s. Every event completed with no false eviction, at a p99 delay of 19 ms. P3, P4 and P5 violated: the manual of that time had the figures. |
| 5 | The same with 28,000 `mixed` packets/s | P3 held, with a worst outage of 990 ms. Moves of the 1 Gbit/s tunnel lost 1,293 packets. |

Cores in attempts 2 and 3: nodes 11.9 and 8.6, front ends 5.3 and 4.8, controllers 2.3 and 3.4, etcd 1.0 and 1.8.

## The collapse

Attempt 3 had 301 false evictions, and the first was a front end that the scheduler found silent. The first guess was a lack of
CPU time, and attempt 3 was built on it. But the event loop started each read of a control stream, so a controller took one
envelope of a stream per pass over all 400. A front end sends hundreds a second, with its statuses among them. Each removal then
moved its traffic to the others and cost a whole steering table.

The completion queue's thread now reads up to 256 KiB ahead, and the loop takes all of it in one task. Attempt 4 had no false
eviction, and half the setup time.

## Sharing the machine

Attempt 6 repeats attempt 4's code. Attempts from 8 on also have the controller's improvements of the same day, and
their control plane was compiled by Clang at `-O1`.

| | Changes | Outages of the three nodes, s | After the scheduler's kill, s | Lost in moves | Worst bin | Sent |
|---|---|---|---|---|---|---|
| 6 | | 1.4, 1.9, 5.3 | 3.8 | 53,159 | 0% | 94.5% |
| 7 | Cores by role, eight fallbacks, fewer probes, filtered listing | 0.85, 1.0, 2.5 | 4.1 | 11,685 | 0% | 99.96% |
| 8 | Bounded batches, chunked buffers, `SCHED_BATCH` | 0.64, 0.61, 0.74 | Not reached | 0 | 81% | 99.98% |
| 9 | The load tool's other threads off the packet cores | 0.59, 0.61, 0.62 | 2.4 | 0 | 49% | 99.88% |
| 10 | Steady workers, fewer control messages, no drain of a busy group | 0.49, 0.42, 0.97 | 2.0 | 0 | 88% | 99.97% |
| 11 | 13 cores for nodes in place of 11. The host took 1 to 3 cores, and a simulation one | 0.50, 1.7, 0.95 | 0.03 | 0 | 72% | 90.6% |
| 12 | Early page faults, no wait for the stall log, a core per generator thread. The host took up to 2 cores | 0.55, 0.49, 0.99 | 0.84 | 0 | 88% | 99.99% |
| 13 | A core for each front end, and 12 for nodes. A quiet host, and no profiler | 0.48, 0.36, 0.73 | 0.35 | 0 | 86% | 99.99% |

Attempt 13 is the first in which every bin of the 1 Gbit/s tunnel passed. Its one slow bin was at the end of the 50-node drain,
which in earlier attempts saturated the nodes' cores. That drain took 3.3 s of its 5, so pacing it is the next thing to try.

**The kernel left cores idle.** In attempt 6, generator threads and busy workers waited on run queues for 60 to 85% of the
time while 7 to 10 cores were idle. With a set of cores for each role, the p99 delay before the first fault fell from 24 to
5 ms. A set is also a hard limit. A half-size run that kept the nodes' lower priority and the spread fallbacks saturated
the nodes' cores and had 8 false evictions. Cores moved from the control plane to the nodes may cost setups: 3,015 a second
with 8, and with 6, 2,177 on a busy host and 2,970 on a quiet one.

**A backlog fed itself.** The first guess was that moves of the 1 Gbit/s tunnel were slow for lack of priority. A profile by
100 ms showed the target busy with page faults, `memmove` and `memset`. New pages cost 0.55 ms per MB here, and 3.7 ms as
huge pages, the tunnel brings 250 MB/s, and each byte touched new pages in a doubling vector, in receive buffers of
up to 32 MiB, in the delivery queue and in the link. Buffers now grow by chunks, a batch ends at 512 KiB, and a move's target
touches up to 4 MiB before it is steered to. With 200 nodes on 16 cores and 40 moves, while the other cores compiled:

| | p99 delay, ms | Lost packets |
|---|---|---|
| Before | 245, 322 | 41,104, 71,839 |
| `SCHED_BATCH` for nodes alone | 163, 218 | 6,978, 32,393 |
| Chunks and bounded batches alone | 32 | 554 |
| Both | 13, 14, 26, 6 | 0 in each |
| Both, with a 400 µs slice | 27, 20 | 0 |
| The slice in place of `SCHED_BATCH` | 22, 23 | 0 |

The slice gains nothing that the host's noise does not hide, and is not used.

**Outages of about 4 s were the probes.** Tunnels are probed for 4 s after a fault, and an outage lasts while packets are late
without a break. A thousand probed tunnels add 36,000 lone packets a second to the whole pool. With 400 nodes' attempts to
reach the dead controller (1.6 cores in gRPC's threads alone) and a query per tunnel, the nodes' cores were saturated, and
a busy worker got a fifth of a core until the probes ended. Nodes now reconnect every 750 ms, and get one query message.

**Eight fallbacks.** Spread over 390 nodes, a failed node's traffic and probes lose all batching, in the control plane and in the
ledger. The price is a reserve of up to 1/16 of a node where 1/39 would do. Its gain is not separated from the rest of attempt 7.

**Steady workers.** A timeout of 150 ms for everyone doubles the idle cost and evicts starved nodes. A witness now applies it only
to a worker that it has heard for 900 ms without a gap of 25 ms, which costs no datagram. By itself it moved the eviction
from 317 and 328 ms to 189 and 176 ms. It is not 100 ms because a CPU quota can stop a healthy node for that long.

**A drain scattered its traffic.** One seed in four drains a node with 92,000 packets/s, as attempt 9 did. Over 350 nodes,
that traffic needs more wake-ups than the machine has: P5 failed and a healthy node was evicted. Attempts 10 to 13 spared those
two nodes, which hid the fault, and was reverted. The tunnels of a draining node now share one small sample of targets. Each
row is one run of the GCC build. All held every promise but P4, and evicted no healthy node:

| Targets per drained node | Busy node drained | Worst bin | Drain, s |
|---|---|---|---|
| 8 | Yes | 9% | 6.8 |
| **2** | Yes | 87% | 7.4 |
| **2** | No | 88% | 5.9 |
| 2, with the nodes in one scheduling group and their control threads at nice 10 | Yes | 89% | 6.9 |

The price is a slower drain than attempt 13's 3.3 s, and a p99 pause of 32 ms against 14, probably because more moves share
one target. The last row tested the guess that control threads cause the remaining delays of 11 to 13 ms, and was removed. Not
tried: a limit on a controller's concurrent moves, and a lower limit per target.

Those runs moved the rekeying tunnels twice, which made the minimum of 1,000 overlaps easier to reach. With the single move restored,
one run had 1,310. It also had a worst bin of 66%, a drain of 19 s without a busy node, 2,056 setups a second and one false eviction.
Its machine stalls were 316 ms against 10 to 39 above, but they are not shown to be the cause.

**The load tool.** Listing all tunnels delayed each fault by 10 to 24 s, and reading the manifest took 30 ms of every 100 on
some packet thread's core. In attempt 11 its threads stopped for 3 s on the mutex of the stall log.

**Idle cost and memory.** Rarer probes took the idle front ends from 1.8 to 0.8 cores. Small pages for the first SAs took the
peak from 49 to 32 KiB per tunnel, together with the rest of attempt 7.

## Wake-ups are the cost

While 400 nodes without tunnels finished joining, they used 6.5 cores in 83,000 wake-ups a second, which is 80 µs each.
Over half was gRPC and the main thread. Four changes followed:

- A write's completion no longer wakes the event loop.
- Abseil's deadlock detection, which Debian leaves on, is off. Its graph was 2.5% of a controller's samples.
- Load summaries go only to the scheduler: 12 messages a second per node in place of 16.
- A node's probe carries the answer to the front end's, which halves those datagrams.

With 100 nodes and 15,000 tunnels, the threads other than the worker went from 1.1 to between 0.6 and 0.7 cores, in
different phases of a run. A node still uses about 2% of a core, against a goal of 1%.

Wrong guesses: gRPC's 32 threads per process use no CPU. Simultaneous calibration does not prevent a start: 400 nodes were
ready in 17 s on 14 cores. `malloc` is 30% of a failover in the in-process benchmark, but under 10% in a real controller.

## A lost handshake

One of 2,000 handshakes never completed. Front ends choose a controller among the responsive ones, so a change of that set
between IKE_SA_INIT and IKE_AUTH sends every retransmission to a controller without the half-open SA. That controller now
passes the request to the others. A test covers this case, but the failed run's logs do not prove that it was the cause.

## Failover in a large pool

100 nodes and 15,000 tunnels on 14 cores. A node with 2,000 tunnels is killed. Milliseconds from its eviction:

| | Sealed | Last acquire | End of outage | Redundant |
|---|---|---|---|---|
| Before | 557 | 1,337 | 1,356 | 1,780 |
| Watch read-ahead, commit priorities, cheaper steer acknowledgements | 130 | 599 | 847 | 1,471 |

The seal, on which every tunnel waits, was queued behind the acquires. The scheduler also saw it about 290 ms after another
controller did, because it applied one watch response per pass of its event loop.

## Not done

- **A default `failure_timeout` of 150 ms.** It gives 352 ms in place of 528 ms on 5 nodes, which still misses 300 ms. It doubles
  the idle cost, and on a busy machine even 300 ms evicted healthy nodes.
- **Eviction when a control stream closes.** It would help a killed node and not a frozen one, and controllers that resume from a
  pause would see every stream close.
- **One record for a node's whole failover.** The 2,000 acquires take 0.17 to 0.2 s and are now the longest phase. A fallback that
  forwards before its acquire is stored must be a predecessor of any later target, and the controllers of the previous release
  would not treat it as one during an upgrade. That would risk P1.
- **Heartbeats that wake nobody.** Idle workers take 2.5 cores. Witnesses could read heartbeats from an unpolled socket on their
  own timer, which needs another endpoint per node.

## Simulator

`ipsecgw-sim scale` passed at 250,000 tunnels on its first run, with the same writes and messages per tunnel as at 5,000. It
found none of the above, because work takes no virtual time there. Draining 125 nodes in three concurrent requests took 8.1 s of
virtual time, against 0.2 s for 50 of 400 nodes in one request. The cause was in the [commit queue](scheduler-commits.md#drains-in-several-requests).

The production code runs with 3 controllers, 4 front ends and failure domains of 10 nodes. One tunnel in 100 sends
steadily, those that a fault or move affects are probed, and all are probed at the end. P1, P2, P3 and P6 held, no packet
was lost outside faults, and no running member was evicted. Work takes no virtual time, so the simulator gives counts
and protocol delays, and cannot show a saturated controller or store.

| Phase | Tunnels affected | Virtual time | Control messages | Store writes |
|---|---|---|---|---|
| Create and connect, each with its own tenant and network | 250,000 | 12.6 s | 4,004,909 | 1,770,011 (423 MB) |
| Idle | | 1 s | 14,660 | 0 |
| A node crashes, until redundant | about 250 | 0.6 s | 7,617 | 958 |
| A domain crashes with a front end | about 2,500 | 0.7 s | 15,587 | 9,878 |
| The scheduler's controller crashes | | 0.4 s | 41,634 | 71 |
| 125 nodes drain in three requests while their tunnels rekey | 31,091 | 1.5 s | 652,144 | 191,066 |

The worst outage was 612 ms. Message counts include the idle ones of the same time.

## How the costs grow

The constants are those of release 0.2.0. A setup now has one more write, for its [claim](handshake-backups.md#claims).
T is the number of tunnels, N of nodes, W of workers per node, F of front ends in a group, and C of controllers.

| Work | Grows as | Constant | Source |
|---|---|---|---|
| Controller memory | T, on every controller | 10 KiB per tunnel | Measured |
| Node memory | Its own tunnels | 7 MiB idle, and 7 KiB per tunnel | Measured |
| Statuses and load summaries | N × C | 3.3 a second to each controller, and 2 to the scheduler | Simulated |
| Heartbeats and probes | N × W × F | 13.3 × (6 + 2F) datagrams a second per worker. A worker with little traffic sends about a quarter of those probes, but at least as many as for two front ends | From the code |
| A controller with idle nodes | N | For 400 nodes on separate machines, 11 to 16% of a vCPU in its event loop, 20% in the scheduler's, and 30 to 40% in gRPC's threads | Measured |
| Membership pass | N | 13 a second, and one per changed status | From the code |
| Liveness checks | T / interval | Up to 3 control messages, and no store write | From the code |
| Creation and setup | T | 7 writes of 1.6 kB in all, and 16 messages | Simulated |
| Failover | The node's tunnels, and their steering by F | 4 writes each, of which 1 is within the outage | Simulated |
| Drain with rekeys | The nodes' tunnels | 6 writes each | Simulated |
| Controller takeover | T / C queries; a new scheduler reads T records from memory | About 256 / C lease writes | Simulated |
| A front end's change of controller | The entries that changed meanwhile | The whole table only after an absence of over 10 s | From the code |
| etcd's file | T, and the write rate × `history_retention` | 207 MiB with 60,000 tunnels, and 449 MiB after the reconnects and the drain | Measured |

The simulated constants per tunnel are the same at 5,000, 60,000 and 250,000 tunnels. Under 185 rekeys a second,
`scenarios/steady_rekeys.yaml` ended with a file of 162 MiB, whose median was the same in the middle and the last three
of its nine minutes.

These saturate first:

1. **Front ends**, by packets.
2. **A controller's event loop**, in a failover. From eviction to the end of the outage, 2,000 tunnels take
   0.2 s with 5 nodes, and 0.25 to 0.3 s with 400.
3. **etcd**, at about 14,000 acquires a second: those of 2,000 tunnels were stored within 0.15 s.
