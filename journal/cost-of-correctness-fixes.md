# What the fixes after 0.3.0 cost

Release 0.3.0 (959b475) and an early state of 0.4.0 ran alternately, three times each, on a 32-vCPU EPYC VM that ran nothing else. Each used its own harness:

```sh
O=search=none,seconds=6,packet_rate
sudo scripts/bench.sh mixed,$O=500000 bulk,$O=1000000 relay,$O=250000
```

The load is fixed, so this compares CPU time and not the highest rate. No run lost a packet, and the host stole at most 0.43 cores.

| Case | CPU µs per packet, 0.3.0 | With the fixes | Medians | p99 delay in ms, 0.3.0 | With the fixes |
|---|---|---|---|---|---|
| Direct, mixed | 8.35, 8.23, 9.01 | 8.36, 8.69, 8.69 | +4% | 1.75, 1.73, 2.11 | 1.70, 1.64, 1.77 |
| Direct, bulk | 3.23, 3.32, 3.48 | 3.38, 3.49, 3.43 | +3% | 1.82, 1.82, 1.82 | 1.85, 1.89, 1.78 |
| Relay, mixed | 27.96, 28.54, 28.89 | 28.27, 28.46, 28.32 | -1% | 1.44, 1.51, 1.62 | 1.46, 1.52, 1.51 |

Each new median lies within the old range, so these runs show no cost, and cannot exclude one of about 5% on the direct path.

They do not measure:

- The check of VXLAN's UDP checksum. The generator's single datagrams have none, and its runs leave it to an offload.
- Transit, floods, tenants' peak rates, and the loss of `vxlan_gro`, which these cases never set.

The same comparison with commit 9d670a2, which has the later changes of the packet path:

| Case | CPU µs per packet, 0.3.0 | With the fixes |
|---|---|---|
| Direct, mixed | 9.08, 8.61, 9.59 | 9.32, 9.14 |
| Direct, bulk | 3.53, 3.63, 3.72 | 3.51, 3.79 |
| Relay, mixed | 29.46, 28.88, 29.06 | 29.28, 29.09 |

The second run of the new version has no result. It was stopped at a limit of 100 s, in which its CPUs had waited 82 s for the host. No other run lost a packet.

Two more clock reads for each batch from a socket followed. The tree before and after that fix ran alternately, with `mixed,search=none` (400,000 packets/s) and
`relay,search=none` (100,000, so the relay's figures do not compare with those above). No run lost a packet.

| Case | CPU µs per packet, before | After |
|---|---|---|
| Direct, mixed | 9.75, 10.13, 9.98 | 9.87, 9.36, 9.60 |
| Relay, mixed | 54.88, 55.35, 54.55 | 54.52, 55.67, 54.74 |

## At full scale

One run of `full_scale` on the direct path for each version, on the same VM. The new scenario has a second round of moves before these events.

| Figure | 0.3.0 | With the fixes |
|---|---|---|
| Setups per second | 733 | 685 |
| Reconnect of 48,479 devices | 120 s | 131 s |
| From then until 50 nodes are drained | 10 s | **40 s** |
| Outages: three nodes, and the scheduler, in ms | 287, 226, 669, 2,573 | 214, 225, 880, 2,446 |
| Worst throughput of a move | 95.4% | 93.8% |

The longer drain fits the [wait for stored counts](bugs/drain-lost-last-usage.md), which was designed to take up to 33 s at this size. It was not isolated.
Both versions set up tunnels more slowly here than the 1,000 to 1,200 a second of [earlier runs](bugs/full-scale-delays.md#the-direct-path-with-standbys) on another VM.
