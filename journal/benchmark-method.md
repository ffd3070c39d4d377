# Comparing gateways on veth

## Problem

On loopback and veth the sender runs the receiver's kernel work, so process clocks charge the generator for the gateway's
receiving, and the gateway for the generator's. The socket generator also needed 15 threads for 500,000 packets/s.

## Generator and accounting

AF_XDP was the first plan for the generator, and was not built: a socket receives only from its own queue, which on veth
the gateway chooses. Packet sockets have a fanout program, kernel timestamps and GSO. The thread's index is part of every
host address, so four BPF instructions steer ESP, VXLAN and plain IP alike. Ten threads sent and verified 1.1 Mpps of
`mixed`; their limit was not sought.

Threaded NAPI gives each side's receive work threads of its own. It showed 2 to 3 µs a packet that loopback had hidden.

## Tuning ipsec-secgw

One run each, 2,000 tunnels of `mixed`:

| NAPI threads | Offered, kpps | Delivered, kpps | Thousand packets per CPU-second |
|---|---|---|---|
| On its core, coalescing 100 µs | 300 | 240 | 240 |
| On its core, 200 µs | 450 | 237 | 237 |
| On their own cores, none | 800 | 583 | 254 |
| **On their own cores, 100 µs** | 800 | 653 | 280 |
| On their own cores, 200 µs | 500 | 474 | 249 |
| The same with busy polling | 500 | 500 | 255 |

From memory it was expected to reach 0.6 Mpps, and reached 1.4 to 1.95. The likely reason is that Zipf traffic and a loop
of 4,096 packets keep its keys in the cache. strongSwan went the other way: 14,000 packets per CPU-second with 100 tunnels,
and 2,200 with 2,000. Under an overload of 200 kpps none of the measured packets arrived before the run ended, so its
saturation rate is estimated from all deliveries.

## Choosing this gateway's load

| Case | Thousand packets per CPU-second | Loss | p99 delay, ms |
|---|---|---|---|
| `mixed`, 1.1 Mpps, 4 front ends | 114, 114, 113 | 0, 0, 8% | 8.8, 4.7, 50 |
| **750 kpps, 3 front ends** | 100, 101, 105 | 0, 0, 0 | 3.6, 2.1, 1.7 |
| `bulk`, 1.5 Mpps | 118, 98, 159 | 30%, 43%, 8% | 51, 210, 4.4 |
| **750 kpps** | 114, 118, 124 | 5%, 0, 0 | 29, 1.9, 1.7 |

At 750 kpps the order of the p99 delays is that of the time for which the host kept the vCPUs waiting. The default
intervals alone use 1.7 of the 2 ms, so there is little room for that.

## The missed goals

**Twice ipsec-secgw.** It takes 4.3 µs a packet, of which 0.7 µs is IPsec and 3.6 µs the AF_XDP hop. This gateway has the
same hop, two link hops of 0.19 µs and 0.19 µs of AES-GCM: 4.2 µs, so its roofline is parity. It takes 9.9 µs. The excess is
2.3 µs at the edge (`af-xdp-edge.md`), 2.9 µs in the nodes and 0.55 µs in the control plane.

**A node at three times ipsec-secgw from memory** would have 0.23 µs a packet, which is below the roofline of 0.38 µs.
1.5 times the roofline is 0.57 µs, and the worker's code and one link hop take 0.61 µs. The measured 2.1 µs is 1.6 cores,
of which the loaded worker can have used only one. The rest is three otherwise idle witnesses, which wake up for every
round. `packet-batching.md` has the profile, and `ledger-hedging.md` the ledger's part.

**A p99 of 500 µs.** An inbound packet waits for five threads and a round: up to 5 × 200 + 500 µs. Intervals short enough
for the goal would keep every thread awake.

## The idle control plane

Cores of an idle cluster with four nodes and four front ends, in three runs on a busy machine:

| One change each | etcd | Controllers |
|---|---|---|
| None | 0.15-0.18 | 0.24-0.27 |
| No deadlock detection in Abseil's mutexes | 0.15-0.17 | 0.23-0.25 |
| No bandwidth probes in gRPC | 0.15-0.17 | 0.22-0.25 |
| etcd heartbeat of 50 ms, not 25 | 0.11-0.15 | 0.21-0.31 |
| `GOMAXPROCS=2` | 0.14-0.17 | 0.25-0.31 |

None saves 1% of a loaded gateway. Half of the profile is the kernel, and the product's own code is under a tenth: the cost
is about 600 small messages a second, which failure detection needs. It does not grow with traffic, so the probes and the
heartbeat stay as they are.

## Placement, and the search for a load

Once this gateway's NAPI threads shared cores, `ipsec-secgw` got the same freedom, and gained more from it. One run each:

| Its two NAPI threads | `mixed`, thousand packets per CPU-second | `bulk` |
|---|---|---|
| On two cores, 100 µs | 216, 207, 231 | 161, 224 |
| On one core, 200 µs | **282** | 227 |
| On one core, 400 µs | 224 | **247** |
| On its own polling core, 400 µs (livelock under the overload) | 15 | |

The generator's NAPI threads now stay on their timers for 100 empty polls, not 2, because no card makes a sender wake the
receiver. That moved `ipsec-secgw` from 203 to 216, and this gateway from 100 to 98.

The p99 delay follows the time that the host steals: 1.7 ms at under 0.1 cores, and 3.8 to 5 ms at 2 to 3 cores, in nearly
the same case. One fixed load therefore either wastes a quiet machine or fails on a noisy one. The benchmark now lowers the
load until a run counts, and reports the rejected runs too.

In 5 s runs of `node`, node time was 2.7 to 2.9 µs a packet, against 1.8 to 1.9 in 2 s runs. The likely cause is the rebalancer
spreading the tunnels. The case now sets a capacity that it cannot reach, and does not count unless they all stayed.
It then took 1.5 µs. The 282 above did not repeat: three later runs gave 218 to 241.

Lowering the load does not help once the host steals 4 cores or more. In one `make bench` it did so for two of the three rounds, all
eight of their `mixed` runs failed, and the median ratio was zero. The third round counted at the highest load.

## The direct path

Figures are CPU µs per packet from single runs, on 18 cores of a busy Xeon (Ice Lake) VM unless they name the 32-core EPYC VM.

**Two links per node machine.** With one veth, its far end must run either on the worker's thread, which charges the gateway for the
generator's reading, or in an uncounted NAPI thread, which would then also run the other nodes' receiving of the ledger. So the outside
link ends in the generator's namespace, and the internal one stays a plain veth, whose work runs on the sending thread. The gateway
therefore still pays for routing its ledger between machines. Both gateways pay about 0.07 µs for returning each frame's memory to
the generator's socket, and neither pays for freeing the frames that it sends.

| Fault of the testbed | Before | After |
|---|---|---|
| The generator's frames had no headroom, which any card leaves, so encapsulation reallocated each. The profile promised 0.62 µs, but part of that was a cache miss that only moved | Steering 3.55 | 3.19 |
| Every `bulk` packet had its own inner source port, and so its own VXLAN source port, which prevents GSO. The segments of a TCP connection share one | `single_tunnel` 3.3 Gbit/s | 7.3 Gbit/s |

Process clocks exceed the non-idle time of the same cores by 0.2 to 0.6 cores for this gateway, and by under 0.1 for `ipsec-secgw`. The
likely cause is that they include the time from a wake-up until the halted vCPU runs. The larger figure counts, and the
difference is reported as `unattributed_cores`.

**The search** now runs all its trials on one cluster, because 8,000 tunnels take longer to set up than five trials take to run. It first
rose by a factor of 1.6 until a fifth of the packets were missing. After that overload the gateway still dropped 1 to 2% of `bulk`
five trials later, at 935 kpps, although it had carried 1,600 before. It now rises by 1.25 and stops at the first queue or loss.

**The limit of 2 ms decides more than saturation does.** On the EPYC VM with intervals of 500 and 300 µs, the p99 delay was 1.8 to 2.3 ms at
every load. `mixed` took 6.5 µs at 983 kpps but counted only at 596 kpps, with 8.0 µs. `bulk` took 2.8 µs at 1,562 kpps and counted with 3.1.

| Batch and ledger interval (EPYC) | `mixed`, 950 kpps | `one_hop`, 900 kpps | `bulk`, 1,500 kpps |
|---|---|---|---|
| 500 µs | 6.57, p99 2.1 ms | 6.31, 2.2 ms | 2.95, 2.2 ms |
| **400 µs** | 6.82, 2.2 ms with 0.8 cores stolen | 6.62, 1.8 ms | 3.35, 1.8 ms |
| 300 µs | 7.01, 6.1 ms | | 3.44, 1.5 ms |

The last two runs of `bulk` also had coalescing of 50 µs, which accounts for 0.23 of their time and was not kept. At 500 µs,
16 nodes took 8.7 at 900 kpps. In one hop, a NAPI thread on its worker's core saturated at 481 kpps and took 8.2.

| Placement of `mixed` | Result |
|---|---|
| One queue per link | Saturates at 535 kpps |
| **Two queues, four NAPI cores, coalescing of 150 µs** | 7.35 at 750 kpps |
| Coalescing of 0 or 300 µs | 7.96, 7.37 |
| Three NAPI cores | Saturates at 669 kpps |
| Eight workers and four queues (EPYC) | 9.0 at 1,103 kpps, against 6.9 at 939. Two of its eight NAPI threads shared a core |

### One fast tunnel

One generator thread offered 57% of 10 Gbit/s. A network that needs more than a core now gets two further threads for its system calls.

| Change, cumulative | Share of 10.1 Gbit/s sent |
|---|---|
| The two threads | 73%. I blamed the copy between cores, but it was the checker erasing from the front of a vector for each lost packet |
| A deque there | 97 to 100% |
| Filler copied from one random text, and non-temporal stores for the copy | 87%, although a microbenchmark had favored those stores |
| One long copy per batch in their place (chosen) | 98 to 100% |

The remaining thread takes 0.9 µs a packet, so it cannot offer 20 Gbit/s. That needs the cipher on the other threads too. The worker
saturates first, at 8.3 to 9.5 Gbit/s.

## The resulting method

- **Links.** Each run has new network namespaces for the gateway and the generator. Two veth pairs lead to the front ends, and on the direct
  path one leads to each node machine. Both ends receive in NAPI threads, and the generator and the gateway have separate cores.
- **Placement.** Each worker, each relaying front end and each of the direct path's NAPI threads has a core. The 16 workers of `fan_out_16`
  share eleven. Controllers, etcd and all other threads share one. The generator has the rest. `ipsec-secgw` has one core for polling and
  one for its two NAPI threads, which was its best placement.
- **CPU time** is that of the gateway's processes, its NAPI threads, and `ksoftirqd` on its cores. Steering, the hop and the copy into the
  worker's ring all run in the NAPI threads.
- **A check of the accounting.** The frames on the generator's interfaces, those that its NAPI threads polled, and all that the kernel
  received on its cores must agree within 1%.
- **Traffic** comes from the peers and the checker of `ipsecgw-load`, over packet sockets, with AES-256-GCM. Every packet is verified,
  except in the two cases from memory, which use the programs' own counters. Delay includes the interrupt coalescing of both ends.
- **ipsecgw** runs with every promise on, and rekeys at the rate of hourly lifetimes. The standard cases change no setting.
  From saturation, its load falls in steps of 8% until
  a trial of 0.7 s and then one of 3 s count. A failed trial in which the host stole over half a core is repeated, at most eight times in
  a search. A reused number, a duplicate or a misdelivery in any trial ends the benchmark. `summary.json` lists every trial.
- **One hop** has a front end on each node's machine, and the generator sends to the owner's link. **Fan-out** searches downward from the
  load of `mixed` with 16 nodes, and then runs four nodes at the load that it found.
- **Competitors** get the same traffic shape on 2,000 tunnels, without VXLAN. Each runs at its saturation rate and a quarter above it.
  The better figure counts, whatever its loss and delay. `ipsec-secgw` has one polling core, static keys, raw ESP and no replay check,
  and is built from Debian's `dpdk-doc` for the local CPU.
- **Roofline.** The AF_XDP hop is the time of `mixed_dpdk` less that of `mixed_dpdk_memory`. AES-GCM comes from `esp_benchmark`.

## The runs for release 0.3.0

These are the three rounds of `make bench` at bee5407, each run as `scripts/bench.sh --summary FILE`, on an otherwise idle EPYC VM with 32 vCPUs.
They took 231, 225 and 268 s. Times are CPU µs per packet. The last column counts the search's other trials: all, those that missed a
condition, and those of the latter in which the host stole over half a core. ipsecgw's loss was 0.000% in every row.

| Case | Round | kpps | Time | NAPI | Nodes | Front ends | Controllers | etcd | p99, ms | Stolen cores | Other trials |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `mixed` | 1 | 672 | 7.91 | 3.65 | 3.49 | 0.10 | 0.28 | 0.38 | 1.75 | 0.16 | 11, 4, 0 |
| | 2 | 624 | 8.25 | 3.74 | 3.69 | 0.11 | 0.33 | 0.37 | 2.00 | **0.62** | 15, 10, 5 |
| | 3 | 695 | 7.19 | 3.39 | 3.17 | 0.09 | 0.24 | 0.30 | 1.74 | 0.02 | 14, 7, 0 |
| `one_hop` | 1 | 757 | 7.26 | 3.12 | 3.34 | 0.17 | 0.31 | 0.32 | 1.99 | 0.12 | 14, 10, 3 |
| | 2 | 708 | 7.33 | 3.21 | 3.33 | 0.18 | 0.31 | 0.29 | 1.94 | 0.04 | 15, 10, 0 |
| | 3 | 588 | 8.14 | 3.40 | 3.75 | 0.21 | 0.38 | 0.39 | 1.95 | **0.66** | 22, 17, 13 |
| `fan_out_16` | 1 | 672 | 11.57 | 3.79 | 6.96 | 0.13 | 0.34 | 0.35 | 1.94 | 0.26 | 1, 0, 0 |
| | 2 | 625 | 11.70 | 3.76 | 7.16 | 0.13 | 0.33 | 0.32 | 1.72 | 0.07 | 1, 0, 0 |
| | 3 | 497 | 13.99 | 4.19 | 8.71 | 0.16 | 0.45 | 0.48 | 1.82 | 0.46 | 15, 12, 12 |
| `fan_out_4` | 1 | 672 | 7.66 | 3.56 | 3.36 | 0.10 | 0.28 | 0.35 | 1.74 | 0.04 | 0 |
| | 2 | 625 | 8.14 | 3.70 | 3.66 | 0.11 | 0.29 | 0.37 | 1.82 | 0.09 | 0 |
| | 3 | 498 | 8.83 | 3.99 | 3.91 | 0.13 | 0.35 | 0.43 | 1.68 | 0.22 | 0 |
| `bulk` | 1 | 1,280 | 3.23 | 0.82 | 2.02 | 0.06 | 0.16 | 0.18 | 1.94 | 0.07 | 12, 8, 1 |
| | 2 | 1,445 | 3.01 | 0.74 | 1.93 | 0.05 | 0.13 | 0.16 | 1.92 | 0.01 | 11, 7, 0 |
| | 3 | 1,439 | 3.01 | 0.74 | 1.95 | 0.05 | 0.13 | 0.15 | 1.92 | 0.03 | 11, 6, 0 |

The two runs in bold met every condition, so the search kept them, although that much stolen time makes a run void. Each is its case's worst.

| Rounds 1, 2 and 3 | kpps | Time | Loss, % | p99, ms | Stolen cores |
|---|---|---|---|---|---|
| `mixed_dpdk` | 451, 444, 485 | 4.26, 4.51, 3.76 | 7.7, 22.8, 3.2 | 8.4, 46, 4.8 | 0.08, 0.08, 0.01 |
| `bulk_dpdk` | 419, 461, 454 | 4.37, 3.69, 4.13 | 10.2, 0.7, 2.4 | 44, 5.0, 38 | 0.03, 0.01, 0 |
| `mixed_strongswan` | 4.3, 4.5, 3.8 | 449, 443, 516 | 0 | 713, 725, 930 | 0.01, 0.02, 0.01 |
| `worker_memory` | 1,825, 1,909, 1,870 | 0.548, 0.524, 0.535 | | | |
| `mixed_dpdk_memory` | 1,657, 1,886, 1,938 | 0.605, 0.530, 0.517 | | | |
| Roofline: AES-GCM | | 0.27, 0.18, 0.22 | | | |
| Roofline: the AF_XDP hop | | 3.65, 3.98, 3.24 | | | |

The p99 delay of `mixed` is 1.6 to 1.8 ms at 400 kpps already, so small variations around the limit of 2 ms choose the load. It saturates at 870 to 1,150 kpps.

### The comparison with release 0.2.0

970a54d and 05fcbc4 (`executable=`) ran alternately under the same harness, on another such VM, whose host stole up to ten cores at times.
The columns are as above, and the loss was again 0.000%. A run with stolen cores in bold is void.

| Case | Round | kpps | Time | NAPI | Nodes | Front ends | Controllers | etcd | p99, ms | Stolen cores | Other trials |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `relay` | 1 | 155 | 36.56 | 6.17 | 11.35 | 15.89 | 1.63 | 1.50 | 5.86 | **9.86** | 32, 31, 27 |
| | 2 | 355 | 22.64 | 4.85 | 6.07 | 10.44 | 0.60 | 0.69 | 1.62 | 0.07 | 11, 2, 0 |
| | 3 | 301 | 25.64 | 5.40 | 7.13 | 11.53 | 0.77 | 0.80 | 1.78 | 0.41 | 18, 10, 7 |
| `relay`, 0.2.0 | 1 | 213 | 30.09 | 5.95 | 9.09 | 13.42 | 0.79 | 0.83 | 1.46 | 0.02 | 26, 21, 21 |
| | 2 | 384 | 20.58 | 4.66 | 5.44 | 9.55 | 0.44 | 0.48 | 1.84 | 0.04 | 11, 2, 0 |
| | 3 | 346 | 22.50 | 4.95 | 6.12 | 10.33 | 0.54 | 0.55 | 1.72 | 0.15 | 12, 4, 0 |
| `relay_bulk` | 1 | 528 | 9.05 | 0.85 | 3.89 | 3.60 | 0.33 | 0.38 | 1.98 | 0.02 | 12, 6, 0 |
| | 2 | 477 | 9.75 | 0.95 | 4.12 | 3.81 | 0.40 | 0.46 | 1.66 | 0.01 | 18, 10, 0 |
| | 3 | 511 | 9.32 | 0.90 | 3.87 | 3.73 | 0.38 | 0.44 | 1.89 | 0.02 | 14, 6, 0 |
| `relay_bulk`, 0.2.0 | 1 | 606 | 8.28 | 0.81 | 3.50 | 3.43 | 0.26 | 0.26 | 1.91 | 0.02 | 15, 8, 0 |
| | 2 | 437 | 10.77 | 1.00 | 4.60 | 4.29 | 0.43 | 0.45 | 1.77 | 0.05 | 19, 12, 0 |
| | 3 | 473 | 9.85 | 0.97 | 4.13 | 3.97 | 0.35 | 0.43 | 1.83 | 0.03 | 13, 6, 0 |
| `night` | 1 | 134 | 18.52 | 7.43 | 7.92 | 0.47 | 1.20 | 1.49 | 1.46 | 0.01 | 1, 0, 0 |
| | 2 | 134 | 20.70 | 8.12 | 9.03 | 0.52 | 1.35 | 1.67 | 1.70 | 0.11 | 1, 0, 0 |
| | 3 | 134 | 26.74 | 8.63 | 10.98 | 0.87 | 2.68 | 3.57 | 2.38 | **4.47** | 9, 8, 8 |
| `relay_xdp`, 0.2.0, at that load | 1 | 134 | 33.38 | 5.31 | 14.31 | 11.19 | 1.22 | 1.34 | 1.30 | 0.06 | 1, 0, 0 |
| | 2 | 134 | 33.82 | 5.35 | 14.50 | 11.17 | 1.27 | 1.52 | 1.32 | 0.08 | 2, 0, 0 |
| `relay_xdp`, 0.2.0 | 1 | 380 | 14.63 | 2.90 | 5.68 | 4.98 | 0.51 | 0.55 | 2.88 | **3.88** | 29, 26, 26 |
| | 2 | 650 | 10.40 | 2.41 | 3.80 | 3.56 | 0.30 | 0.33 | 1.76 | **0.53** | 22, 18, 18 |
| `mixed` | 1 | 848 | 7.10 | 3.34 | 3.15 | 0.08 | 0.24 | 0.29 | 2.00 | 0.18 | 15, 11, 6 |

The load of `night` was fixed at a fifth of the earlier median of `mixed`. The time limit of the whole comparison interrupted the third run of `relay_xdp` at that load,
and the other missing runs were not started. So `mixed` has no valid pair with `relay_xdp` at full load. The ratio to `ipsec-secgw` that 0.2.0 published was 0.51, against 0.54 now.

`relay` took 2.1 and 3.1 µs more than on 0.2.0 in the two valid pairs, at a lower load. Controllers and etcd account for 0.4 and 0.5 µs of that, and the rest
was not profiled. In `relay_bulk`, both releases delivered 2 to 4% more packets than the nominal load, and the cause was not examined.
