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

## The resulting method

- **Links.** Each run has a new network namespace with two veth pairs. Both ends receive in NAPI threads, and the
  generator and the gateway have separate cores, so each pays for its own receive work.
- **Placement.** Each of the three front ends and four workers has a core. The six NAPI threads of `mixed` share three
  further cores, and the two of `bulk` share one. Controllers, etcd and all other threads share one. The generator has the
  rest. `ipsec-secgw` has one core for polling and one for its two NAPI threads, which was its best placement.
- **CPU time** is that of the gateway's processes, its NAPI threads, and `ksoftirqd` on its cores.
- **Traffic** comes from the peers and the checker of `ipsecgw-load`, over packet sockets, with
  AES-256-GCM. Every packet is verified, except in `mixed_dpdk_memory`, which uses the program's own counter. Delay
  includes the interrupt coalescing of both ends: up to 150 µs for this gateway, and 50 µs for the generator.
- **ipsecgw** runs with every promise on, and rekeys at the rate of hourly lifetimes. `mixed` and `bulk` set
  `ledger_interval` to 300 µs. `summary.json` also lists the rejected runs.
- **Competitors** get the same traffic shape on 2,000 tunnels, without VXLAN. Each runs overloaded and then at the rate
  that it delivered. The better figure counts, whatever its loss and delay. `ipsec-secgw` has one polling core, static
  keys, raw ESP and no replay check, and is built from Debian's `dpdk-doc` for the local CPU.
- **Roofline.** The AF_XDP hop is the time of `mixed_dpdk` less that of `mixed_dpdk_memory`. The other stages come from
  `esp_benchmark`, `packet_io_benchmark` and `node_benchmark`.
