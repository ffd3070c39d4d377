# 0.5.0 against 0.4.0 and the baseline

## Method

The baseline (3d2ef01), 0.4.0 (099c18d) and 0.5.0 were built from their own trees, and ran alternately on an otherwise idle EPYC VM (CPU family 25) with 32 vCPUs.
Each used its own `ipsecgw-load`, scenario files and harness, so a change of the generator counts as one of the release. The baseline has no direct path and no veth harness.
So the three are compared by `efficiency.yaml` at one fixed load, where the direct path is charged the whole machine's `softirq` time.

The handshakes come from this scenario, which the baseline runs without the two `frontend_` settings:

```yaml
description: 60,000 tunnels connect to 24 nodes, and the busiest node then goes silent.
duration: 7s
measurement: {from: 500ms, until: 2s}
cluster: {nodes: 24, frontends: 4, node_rate: 500 Gbit/s, node_packet_rate: 100 Mpps, frontend_rate: 500 Gbit/s, frontend_packet_rate: 100 Mpps}
groups:
  - {name: offices, count: 60000, committed_rate: 10 Mbit/s, traffic: {shape: mixed, packet_rate: 60 kpps}}
events:
  - {at: 3s, action: pause, select: busiest}
```

## The first series

0.5.0 was at e926797e. A figure in parentheses is from a void run: the host stole 0.8 to 4.9 cores throughout the second round.

| | Baseline | 0.4.0 | 0.5.0 |
|---|---|---|---|
| `efficiency`, packets per CPU-second | 38,142 | 61,817 | 59,850 |
| Handshakes a second | 3,928 | 5,015 | 2,960 |
| Outage in that scenario, ms | 641 | 177 | 196 |
| `node_death`, ms | 563 | 151 | 162 |
| `machine_loss`, ms | | 735 | 392 |
| `silent_node`, ms | | (204), 175, 180 | (205), 190, 196 |
| `rack_loss`, ms | | (385), 273, 264 | (549, with 92% sent), 294, 304 |
| `site_partition`, ms | | (1,254), 1,258, 1,249 | (1,371), 1,297, 1,281 |
| `fast_move`: p99 pause, worst throughput | | 4.4 ms, 99.5% | 4.2 ms, 98.8% |
| `mixed` at 400 kpps, CPU µs per packet | | 10.08 | 9.71 |
| `mixed`: CPU µs per packet at kpps | | 6.54 at 984 | 7.03 at 795 |
| `mixed_dpdk` | | | 3.52 at 489 |
| `bulk` | | (8.45 at 318, with 49% lost), 2.93 at 1,430, 3.13 at 1,170 | (5.26 at 573), 3.28 at 1,144, 2.73 at 1,739 |

| CPU ns per packet on memif | Worker | Witnesses | Front end | `ipsec-secgw` |
|---|---|---|---|---|
| 2,000 tunnels | 462, 429, 497 | 103, 88, 118 | 213, 185, 225 | 563, 549, 576 |
| 15,000 tunnels | 621, 506, 562 | 194, 135, 184 | 302, 214, 275 | 728, 559, 560 |

`full_scale` gave no figure. The run of 0.4.0 was stopped at a limit of 420 s, and that of 0.5.0 when the series ran out of time.

Three earlier alternating runs, just before 2dbaab1f, had 4,532 (3,978-4,908) handshakes a second for 0.4.0 and 3,163 (3,003-3,376) for 0.5.0, with outages of 181 (176-186) and 197 (186-204) ms.
Three at 322eeee6 had 10.65, 10.77 and 10.44 µs per mixed packet at 400 kpps for 0.4.0, of which the first two were void, and 10.24, 10.42 and 9.54 for 0.5.0.
One run each of `bulk` at a fixed load then took 5.98 µs, and 8.16 with `gso=0`.
Five pairs at ca3bb81f had a `bypass_vs_dpdk` of 0.76 (0.52-0.87) and a `bypass_node_vs_dpdk` of 1.04 (0.70-1.24), and three with 15,000 tunnels had 0.64 (0.54-0.70) and 0.87 (0.72-0.97).

## The second series

0.5.0 was at 78ae61b5. The host stole 1 to 11 cores in its first round. The series ran out of time in the third, after `fan_out_16`.

| CPU µs per packet at kpps | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `bulk,gso=0`, 0.4.0 | 8.91 at 257 | 8.65 at 285 | 8.95 at 259 |
| `bulk,gso=0` | (12.95 at 236) | 10.14 at 256 | 10.09 at 238 |
| `mixed` | (22.00 at 161) | 7.86 at 674 | 8.52 at 531 |
| `fan_out_16` | (97.78 at 55) | 11.46 at 674 | 13.52 at 531 |
| `fan_out_4` | (56.31 at 55) | 7.35 at 673 | |
| `one_hop` | (6.99 at 863) | 6.32 at 827 | |
| `mixed_dpdk` | (3.74 at 468) | 3.66 at 513 | |

## The final series

0.5.0 was at c05a3101. [Results](../docs/results.md#against-earlier-releases) lists each run of the scenarios. The host stole 5.5 to 7.6 cores in the baseline's first round,
where `efficiency` missed the limit on delay and `node_death` violated P3, and 2.1 and 0.7 cores in the next two runs of 0.4.0. Every other run of a scenario passed.

| CPU µs per packet at kpps | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `mixed`, 0.4.0 | 8.21 at 615 | 7.61 at 672 | 7.17 at 801 |
| `mixed` | 6.52 at 910 | 7.51 at 688 | 8.07 at 674 |
| `mixed_dpdk` | 3.90 at 513 | 4.52 at 397 | 4.65 at 382 |
| `mixed` at 400 kpps, 0.4.0: all; nodes; controllers and etcd | 9.89; 4.30; 1.15 | 9.73; 4.30; 1.10 | 10.24; 4.47; 1.16 |
| The same, 0.5.0 | 9.66; 3.76; 1.33 | 10.48; 4.07; 1.51 | 10.42; 4.01; 1.57 |
| `bulk`, 0.4.0 | 3.31 at 1,233 | 3.35 at 1,323 | 3.16 at 1,363 |
| `bulk` | 3.35 at 1,280 | 3.59 at 1,112 | 4.76 at 788 |

| CPU ns per packet on memif | Worker | Witnesses | Front end | `ipsec-secgw` |
|---|---|---|---|---|
| 2,000 tunnels | 473, 534, 555 | 120, 131, 153 | 242, 243, 268 | 591, 653, 515 |
| 15,000 tunnels | 514, 629, 500 | 170, 194, 167 | 270, 270, 272 | 735, 675, 614 |

## What the figures say

- At the fixed load the nodes take 7% less CPU time than in 0.4.0, and the controllers and etcd take that back. The total was 4% lower in the first series and 5% higher in the last, so there is no gain.
- `mixed_vs_dpdk` was 0.50 and 0.47 in the valid rounds of the first two series, where `ipsec-secgw` was faster. So its rise from 0.54 in 0.3.0 to 0.60 is no gain either.
- `silent_node` is about 15 ms slower in every valid pair. The cause was not examined, nor was that of the slower third run of `bulk`.
