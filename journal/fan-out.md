# Fan-out, and other attempts on the cost per message

## Problem

`mixed` reached 0.48 times the efficiency of `ipsec-secgw`. `wake-up-costs.md` attributes about 2.2 µs of a packet's 7.5 to
wake-ups and messages, and bounded some remedies on paper. Here they were built. Commit 7c9b6e2 has the prototypes.
**None became a default.**

## Fewer links

Four front ends and four nodes at 1,200 kpps with 2,000 tunnels, in three alternating 2 s runs on an idle 32-vCPU VM. No run lost a
packet. For the last row, each generator thread sent to one queue and its tunnels were moved to that queue's node.

| Links in use | Thousand packets per CPU-second | Front ends, cores | Nodes, cores | NAPI, cores |
|---|---|---|---|---|
| **All 32** | 131, 131, 133 | 3.29-3.31 | 2.90-2.91 | 2.52-2.62 |
| 20: each node has one egress front end | 138, 140, 139 | 3.09-3.12 | 2.60-2.64 | 2.54-2.58 |
| 8: each node has one front end in both directions | 147, 149, 150 | 2.84-2.88 | 2.47-2.51 | 2.36-2.43 |

The least possible fan-out gains **13%**, or 0.9 µs. That is placement, not code. The guess had been more, because a node costs
1.5 µs in `node` and 2.7 in `mixed`. With one link it still costs 2.1, so most of that difference is load: 750 kpps on a
worker against 250 or 300.

Neither row is a valid configuration. A group of one front end does not survive its loss (P3). One egress per node puts a
node's whole commitment on one front end, which has as little as an eighth of its capacity (P5). Two groups of two front ends and
two nodes would use 16 links, so by interpolation they would gain 8%. That was not built: neither the local cluster nor the
generator has several groups.

## Cheaper iterations

One 2 s run each of three front ends at 900 kpps. The host stole up to 1.2 cores, which moved the totals by more than any change
and made p99 useless, so the column of the affected role is the evidence.

| One change each | Front ends, cores | Nodes, cores | NAPI, cores | p50, µs |
|---|---|---|---|---|
| **None**: batches at 200 µs, and a round in every second one | 2.45 | 2.24 | 1.92 | 999 |
| Workers at 300 µs, with a round in each batch | 2.55 | 2.23 | 2.12 | 1,151 |
| Workers at 400 µs, the same | 2.49 | 1.90 | 1.99 | 1,175 |
| Workers at 350 µs, the same, with hedging | 2.40 | 1.92 | 1.91 | 1,175 |
| `ppoll` only once a millisecond under load | 2.53 | 2.25 | 2.16 | 1,463 |
| 2,048 AF_XDP receive frames in place of 32,768 (0.06% lost) | 2.58 | 2.27 | 1.99 | 1,367 |

- A longer interval on workers alone saves 15% of the nodes, or 5% of the gateway. It adds 0.18 ms to the median, and the p99
  of counting runs is already 1.6 to 1.9 ms. It is the option `--node-batch-interval`, and the benchmark does not use it.
- Reading the witness socket at both ends of an iteration was meant to shorten the ledger's wait. With five front ends and workers at
  300 µs, the nodes took 3.01 to 3.13 cores against 3.15 to 3.20, and the delay did not fall.
- The small UMEM was expected to stay in the cache. But NAPI's misses are on the sender's buffers: `__xsk_rcv` with its copy is
  8% of that thread, and copying and freeing the sender's skb 40%.
- Five front ends at 1,500 kpps gave 129 to 137 thousand packets per CPU-second, so more load no longer helps.
- Two front ends and three nodes on 16 cores gave 152 to 178 at 780 kpps with 1,000 tunnels, in six runs. Each node then has only
  two witnesses, and `ipsec-secgw` was not measured on that half of the machine, so this is not comparable.

| CPU µs to send one 7 KB message, three per wake-up, on a busy machine | Three runs |
|---|---|
| **One `sendmmsg`** | 5.8, 6.3, 7.9 |
| A connected socket for each destination | 5.4, 5.8, 7.2 |
| `IP_PMTUDISC_DO`, which skips the identification field | 5.8, 7.0, 7.1 |
| `UDP_SEGMENT` on every message, which allocates pages in place of a linear buffer | 5.9, 7.6, 7.2 |

Connected sockets would save 0.5 µs on each of 36 messages per 200 packets: 1%, for one socket per link.

| ns per packet without I/O, alternating on a busy machine | Without | With link-time optimization of the packet path |
|---|---|---|
| Worker | 638, 701, 710 | 655, 642, 749 |
| Steering ESP | 55, 56, 70 | 52, 59, 55 |
| Steering VXLAN | 150, 177, 194 | 144, 154, 137 |

That is at most 0.04 µs a packet, under 1%.

## The profile that remains

600 kpps through two front ends and three nodes, at 6.8 µs a packet, of which the control plane had 0.7:

| Thread | µs per packet | Shares |
|---|---|---|
| NAPI | 1.8 | veth's copy of the sender's skb and freeing it 40%, the redirect to AF_XDP 22%, wake-ups 18% |
| Front end | 2.2 | `xsk_sendmsg` 45% (26 points allocate the skb), user space 25%, link I/O 18%, sleeping and polling 10% |
| Worker | 2.0 | User space 41% (10 points are AES-GCM), `sendmmsg` 30%, sleeping and polling 20%, `recvmmsg` 10% |

NAPI and `xsk_sendmsg` are 2.8 µs, which any AF_XDP program pays on veth. Twice `ipsec-secgw` allows about 2.1 µs in all.
Parity allows 4.2, which leaves 1.4 µs for work that takes 4.0 here. Every gain above together is about 1.4 µs of 7.5, or
0.6 times `ipsec-secgw` in place of 0.5.

## Two runs of make bench

In the first, the host stole 4 to 10 cores during about half of the runs. Its one `mixed` run that counted reached 135,000
packets per CPU-second.

| Case | Delivered, kpps | Thousand packets per CPU-second | Loss | p99 delay, ms | Runs that count, of those tried |
|---|---|---|---|---|---|
| `mixed`: AF_XDP, 8,000 tunnels on 4 nodes | 765-1,050 | 122 (112-135) | 0 | 1.9-24 | 1 of 9 |
| `mixed_dpdk`: DPDK 22.11 `ipsec-secgw` | 374-546 | 236 (209-273) | 0-32% | 2.5-38 | |
| `mixed_strongswan`: 5.9.8, `kernel-libipsec` | 4 | 2.1 (2.0-2.4) | 0 | 38-133 | |
| `bulk`: sockets with GSO and `vxlan_gro` | 900-1,000 | 170 (154-184) | 0 | 1.5-1.9 | 3 of 5 |
| `bulk_dpdk` | 453-519 | 273 (260-274) | 1-35% | 5.5-43 | |
| `node`: CPU time of only one worker with 2,000 tunnels, and its witnesses | 547-750 | 694 (531-708) | 0 | 1.8-5.3 | 2 of 6 |
| `mixed_dpdk_memory`: no network | | 2,041 (1,925-2,102) | | | |

| Ratio | In `summary.json`, where a run that does not count is zero | Without the delay limit | Goal |
|---|---|---|---|
| `mixed_vs_dpdk` | 0 | 0.50 (0.47-0.59) | 2 |
| `bulk_vs_dpdk` | 0.62 | 0.62 (0.59-0.67) | 2 |
| `mixed_vs_strongswan` | 0 | 55 (54-62) | 10 |
| `node_vs_dpdk_memory` | 0.34 | 0.34 (0.28-0.34) | 3 |

The second, at commit 61d3549, is in `docs/results.md` because it measures later code. Its higher `mixed` ratios in
`summary.json` come from a quieter host, and show no gain in efficiency. These are all of its `mixed` runs. None lost a packet,
and the bold ones count.

| Offered, kpps | Series 1: thousand packets per CPU-second, p99 in ms, stolen cores | Series 2 | Series 3 |
|---|---|---|---|
| 1,050 | 131, 5.1, 1.3 | 133, 13, 0.2 | 133, 2.9, 0.2 |
| 945 | 123, 3.4, 1.3 | **124, 1.8, 0.2** | **125, 1.7, 0.1** |
| 850 | 116, 2.3, 0.9 | | |
| 765 | 107, 3.4, 2.2 | | |

Two rejected `node` runs lost 59% and 8% of their packets while the host stole 14 and 7.5 cores.

`sockets` against the tag `baseline` gave 38 (36-40) against 40 (38-41) thousand packets per CPU-second earlier, and
37.3 (37.0-37.7) against 37.5 (37.5-37.7) at 61d3549.

## The second run in full

These are the results of one `make bench` at commit 61d3549, on kernel 6.18. It lowers this gateway's load in steps of 10% until
a run counts, at most three times, and the table has the last run of each series.

| Case | Delivered, kpps | Thousand packets per CPU-second | Loss | p99 delay, ms | Runs that count, of those tried |
|---|---|---|---|---|---|
| `mixed`: AF_XDP, 8,000 tunnels on 4 nodes | 766-945 | 124 (107-125) | 0 | 1.7-3.4 | 2 of 8 |
| `mixed_dpdk`: DPDK 22.11 `ipsec-secgw` | 436-582 | 244 (230-323) | 0-41% | 2.6-43 | |
| `mixed_strongswan`: 5.9.8, `kernel-libipsec` | 3-4 | 2.0 (1.8-2.2) | 0 | 44-76 | |
| `bulk`: sockets with GSO and `vxlan_gro` | 899-999 | 168 (155-177) | 0 | 1.7-1.9 | 3 of 4 |
| `bulk_dpdk` | 350-491 | 265 (176-276) | 2-56% | 12-59 | |
| `node`: CPU time of only one worker with 2,000 tunnels, and its witnesses | 608-750 | 633 (620-674) | 0 | 1.7-2.0 | 3 of 6 |
| `mixed_dpdk_memory`: no network | | 1,972 (1,957-2,021) | | | |

| Ratio | In `summary.json`, where a run that does not count is zero | Without the delay limit | Goal |
|---|---|---|---|
| `mixed_vs_dpdk` | 0.51 | 0.51 (0.33-0.54) | 2 |
| `bulk_vs_dpdk` | 0.64 | 0.64 (0.64-0.88) | 2 |
| `mixed_vs_strongswan` | 62 | 62 (48-68) | 10 |
| `node_vs_dpdk_memory` | 0.32 | 0.32 (0.31-0.34) | 3 |

### Other traffic

Each row changes the first, which is `mixed,seconds=2,tunnels=2000,packet_rate=1000000,rate_count=1`. The load is fixed, so the
gateway shed much of it while the host stole its cores. The quiet runs lost nothing.

| Case | Offered, kpps | Thousand packets per CPU-second | Worst loss | In the quiet run | Its p99 delay, ms |
|---|---|---|---|---|---|
| `mixed` | 1,000 | 134 (133-137) | 9% | 137 | 1.6 |
| `small_packets`: 64 bytes | 1,000 | 151 (140-166) | 22% | 151 | 1.5 |
| `inbound` | 1,000 | 143 (96-146) | 43% | 146 | 1.7 |
| `outbound` | 1,000 | 148 (70-152) | 65% | 152 | 1.3 |
| `night` | 200 | 45 (44-45) | 0 | 45 | 1.3 |
| `half_load` with batches at 100 µs, rounds and coalescing at 50 µs (p99 goal: 0.5) | 500 | 74 (63-78) | 0 | 63 | 0.94 |

Compare these rows only within each pair. The last pair was measured before commit 8eba68a, and the others at 61d3549.

| Case | Offered, kpps | Thousand packets per CPU-second | p99 delay, ms |
|---|---|---|---|
| `sockets`: 2,000 tunnels, four front ends without AF_XDP, default intervals, no coalescing | 250 | 37.3 (37.0-37.7) | 1.6 (1.6-3.1) |
| The same with the tag `baseline`, which has no other back end | 250 | 37.5 (37.5-37.7) | 1.6 (1.5-2.0) |
| `mixed` with 8,000 tunnels | 900 | 122 (121-123) | 1.7 (1.7-2.1) |
| 60,000 tunnels on the same four nodes: 93% of that (goal: 80%) | 900 | 114 (113-115) | 1.7 (1.7-2.0) |
| `many_routes`: 160 tunnels, 10,000 routes and one destination host in each network | 300 | 59 (58-61) | 1.5 (1.3-3.5) |
| The same with one route | 300 | 60 (58-65) | 1.7 (1.5-9.5) |

### Against the roofline

| µs per packet of the median `mixed` run | Measured | Roofline |
|---|---|---|
| Edge: kernel receive work, and front ends | 2.1 + 2.8 | 3.6 for an AF_XDP hop, 0.18 for a link hop |
| Nodes | 2.8, or 1.6 in `node` | 0.18 for AES-GCM, 0.18 for a link hop |
| Controllers and etcd | 0.4 | 0 |
| Total | 8.1 | 4.1 |

The ledger takes about 18% of the nodes' CPU time (goal: 10%): in the quiet runs they used 2.55 cores for `mixed`, and 2.08 for
`outbound`, which needs almost no rounds. It adds 0.4 ms: the median delay was 1.2 ms for `inbound` and 0.8 ms for `outbound`.

Eight workers process 5.5 (4.0-6.7) times the packets of one, without system calls (`node_benchmark
--benchmark_filter=run_workers`; the goal is 7). One machine cannot feed eight workers through a network.

### One tunnel

`scenarios/single_tunnel.yaml` offers 10.1 Gbit/s to a tunnel that moves once a second. It **passes only on a quiet host**, because the
worker and the generator then each need nine tenths of a core. A run that falls behind violates P4, and usually P5.

| Offered, Gbit/s | Runs that pass | Delivered, Gbit/s | Loss in the worst move |
|---|---|---|---|
| 10.1 | 0 of 3 | 4.6 (3.9-7.7) | 0-57% |
| 10.1, on a second VM of the same type | 1 of 3 | 9.9 (9.4-10.1) | 0-22% |
| 5.05, on 16 cores of that VM | 3 of 3 | 5.05 | 0, with pauses of at most 4.4 ms |
