# Calibrating capacity

## Problem

A node advertised 5 Gbit/s and 1 Mpps a worker on any machine, and a front end had no capacity at all. P5 is only as good
as these numbers. The measurement must fit into a start of under 5 s, with hundreds of processes starting on one machine.
All figures are from a shared 32-vCPU EPYC VM with a load average of 65 to 90.

## What is measured

| Option | Verdict |
|---|---|
| The cipher alone | Not built. AES-GCM is about 0.1 µs of a packet's 1 µs. |
| Throughput in wall time | Not built. It measures the other processes' start, and a run shorter than a cgroup period misses the quota. |
| Thread CPU time of the real path on local sockets, times the share that affinity, cgroup and `cpu_limit` allow (chosen) | 36 ms for a node with two ciphers, and 56 ms for a front end. |

| Started at once | Ready in | Packet rate that a node may commit, kpps | Bit rate, Gbit/s |
|---|---|---|---|
| 8 nodes on 18 busy cores | 1.5 s | 382-546 | 6.2-11.6 |
| 100 nodes on 6 busy cores | 5.7 s | 281-526, median 381 | 3.6-11.9, median 6.6 |

The first row has the first constants below, which gave 8% more. The cost per byte is a difference of two medians, so it
is the noisier one. A front end may commit only about 50 kpps in each direction, an eighth of a node, so front ends are
what a default cluster runs out of first.

## The fixed cost was guessed wrong

The first model set aside 2% of a core for heartbeats and wake-ups. Saturating one throttled node, with four front ends
and no shedding, showed otherwise:

| `cpu_limit` | First model, kpps | Delivered, kpps |
|---|---|---|
| 10% | 62-73 | 51 at 60 offered, and 67 at 180 |
| 20% | about 155 | 118 at 120 offered, and 145 at 180 |

Each front end sends a link message every 200 µs, which at these rates holds two or three packets. Cost is therefore
concave in the rate, and the line through the saturation point has an intercept of 4 to 5.6% of a core.

With 5% set aside and 85% of the rest committable, `full_pool.yaml` failed both runs once a node was dead: the survivors
could not carry their commitments plus forgeries on every tunnel, delay reached 1 s, and receive buffers overflowed.
Forgeries at the committed rate add half as many packets again. Three changes were then made together, and their
separate gains were not measured: 6% set aside, 82% committable, and 512 link messages per iteration instead of 128.
No buffer has overflowed since.

One constant cannot fit every fan-in. At a limit of 10%, the model now states about 35 kpps where 51 were measured with
four front ends, so the scenario's 81% of calibrated capacity is only about half of that saturation rate. At 20% the model
states about 120 kpps, as measured.

## Identical nodes disagreed

On a busy machine they stated 147 to 351 kpps, although the measurement already used thread CPU time. All 11 batches ran on
one core within a few milliseconds, and a core's speed depends on its other hardware thread. Each round now runs on another
core, and has every cipher. These are the least and the most of 20 runs, in nanoseconds for a 64-byte packet, at a load
average of 37:

| Estimate | Node, AES-GCM | Front end |
|---|---|---|
| One batch on one core | 871-1,699 | 6,027-10,195 |
| Fastest of 16 rounds | 811-1,075 | 5,955-7,582 |
| Fastest of 48 rounds | 811-906 | 5,942-6,318 |
| Median of 16 rounds | 1,086-1,267 | 7,602-9,490 |

The guess was that the fastest batch would be the most repeatable. It is only with about 48 rounds, which take a node 0.7 s,
and its cost per byte varied twofold with 16. So a node uses the median of 15 rounds. A front end has one workload, and uses
the fastest of 64, which follows the machine's load only when no core is ever quiet. Front ends
admitted 26.8 to 27.8 kpps at a load average of 72, and 22.0 to 22.7 kpps with that load confined to the other 16 cores.

| Three clusters of 16 nodes and 2 front ends | Nodes, kpps | What the front ends admit, kpps |
|---|---|---|
| Before | 237-399 | 52.8-65.9 |
| After | 264-359 | 30.2-30.9, with the [new factor](frontend-admission.md) |

## The resulting model

A packet costs a thread `nanoseconds_per_packet + nanoseconds_per_byte × size`, with one pair of values per cipher. A
commitment is charged for both directions and for the costliest cipher that its tunnel allows, because the peer selects the
cipher later. Ciphers are charged in four tiers: AES-GCM, ChaCha20-Poly1305, AES-CBC with SHA-1 or SHA-256, and AES-CBC with
SHA-384 or SHA-512. A `capacity` that the operator sets is the same for all tiers.
Commitments may fill 82% of a thread's CPU time. The rest pays for failed decryptions and for shedding.

Each node and front end measures its costs when it starts, by running its real packet path on sockets at its own
`address`. That needs a working loopback interface.

| | Node | Front end |
|---|---|---|
| Measured work | Link I/O, ESP, a ledger round, and three witnesses' work for that round | A packet's way in and out, as one datagram each, in small batches for eight workers |
| CPU time per thread | The least of one core, `cpu_limit`, and the affinity mask and cgroup quota divided by `workers`, less 6% of a core for fixed costs | The lesser of one core and the cgroup quota |

The measurement reads the thread's CPU time, so it excludes waiting for a core, and it samples many cores. A node multiplies
its median cost by 1.3, because a core is slower while its other hardware thread is busy. A front end multiplies its
least cost by 2.4, which also covers waking the receivers.
Nothing detects other processes that will later compete for the same cores. `node list --output json` shows each
node's `cost_model`, and as `capacity` the largest commitment in each dimension alone.

## The direct path

Both roles first measured the relay on the direct path too. That understated a front end a hundredfold.

| | Measured work | Result on a busy machine |
|---|---|---|
| Front end | Single datagrams through loopback, the kernel program and a worker's socket. The fastest of 64 batches | 2.3 to 2.7 µs a packet in three starts of four |
| Node | Steered datagrams in, the ledger, and frames through a packet socket that loopback discards. The median of 15, times 1.1 | Ten nodes: 110 to 123 kpps. For 1,400 bytes, 4.1 to 4.9 µs |

A node does not attach rings for this, because each attachment waits for the kernel's lock of network interfaces. The cost per byte is still the noisy part (0.75 to 1.17 ns),
also now that it comes from the ratio of two batches on one core.

Four nodes that were full to refusal committed 618 kpps. After one died, the others kept P5, lost nothing at 710 kpps, and lost 1.4% at 800 kpps. So commitments
were between 77% and 87% of what the survivors forward without loss, in one run.

One tunnel of 1 Gbit/s each way in 1,400-byte packets is at the limit: it was admitted, and its move to a node that stated 11% less was refused. 5 Gbit/s is refused, although a
worker forwards 8 in runs. Admitting it needs a commitment that obliges the tunnel to send runs, and a meter that enforces it. Neither is built.

## The fast path and DPDK

A node on DPDK used the direct path's calibration, and a front end the relay's: about 100 kpps and 30 kpps. The direct one read its packets from a socket, which no direct worker does.
Packets now come from memory, after `clflush`: a read-only ring on the direct path, and owned buffers on DPDK, where the ledger stays in memory too.
A port with `net_af_packet` keeps the kernel's calibration. All figures are CPU time on a 32-vCPU EPYC VM with a load average of 35 to 70, one run each.

| ns per packet | Measured on the real programs | Calibrated, with the factor |
|---|---|---|
| DPDK worker on memif, mixed, 2,000 and 15,000 tunnels | 425, 467 | 260 with a factor of 1.5, and 530 with 3 |
| The same, one tunnel, 1,400 bytes | 450, at 2.2 Mpps without loss | 710 with 3 |
| DPDK front end, the same three cases | 195, 249, 192 | 340, 340, 540 |
| Direct worker in a local cluster, saturated: 64, 1,400, and 774 to 1,400 bytes | 2,700, 3,500, 3,900 | 3,100, 3,700, 3,600. It was 4,000, 5,000, 4,800 |

- The first guess for DPDK, 1.5, sold 2.7 Mpps of a worker that saturated at 2.4. The driver and the cache misses cost per packet, so the factors are now 2.6 per packet and 1.5 per byte.
  By calculation that sells 70% of the saturation rate with 15,000 tunnels. With 3, the largest tunnel was 5.4 to 5.5 Gbit/s.
- The DPDK front end's calibration runs the `PacketRouter`, which has the same steering function. `PortSteering` needs a TAP interface and a resolved neighbor.
- The direct path first used the median batch, times 1.3 as in the table. It refused 1 Gbit/s on the busy machine, because the factor counted the busy hardware threads a second time.
  The median took 2.2 to 2.9 µs, and the fastest of 15 batches 1.8 to 2.0 µs on every node. An idle start would give about that too, whatever the load is later.
  So it uses the fastest, times 1.35 per packet and 2 per byte: 2,330 to 2,640 ns and about 0.5 ns a byte, on 12 nodes. Three starts of three admitted 1 Gbit/s.
- That leaves no margin on a machine with twice as many busy threads as cores. There a worker delivered those 230 kpps without loss or runs, and saturated at 250.
- On the idle machine, 1.35 oversold. `full_direct_pool` sold 305 kpps for each survivor, which saturated at about 270, and commitments got 91.5%. The factor is now 1.7, which sold 233 kpps and kept P5 with the workers 96% busy.
  A plain gigabit was then at the limit: one start admitted it, and one refused it. So the default packet rate assumes 1,400 bytes above 100 Mbit/s, which gives 105,000 packets/s, and 9% less than AWS at 1.25 Gbit/s.
  That was not enough: `gigabit_tunnel` was admitted in one of six starts, while the hypervisor stole up to 2 cores. The gigabit needs a cheaper worker, not another factor.

**The kernel is 84% of a local direct worker**, and 54% is the software interrupt of the veth pair's other end, which routes and delivers the packet on the sender's core.
So 5 Gbit/s without GSO needs over three cores there, and `large_tunnel.yaml` is refused. RPS or threaded NAPI would move that work away. Neither was built: their queues
hold 1,000 and 256 packets, which a worker that was descheduled would overflow. A physical card has no such cost, so the direct calibration probably understates it.

### A plain gigabit

| Cause | Change |
|---|---|
| 250,000 packets/s each way | 115,000 by default. The rule gives AWS's 140,000 for 1.25 Gbit/s, and changes nothing up to 100 Mbit/s. Stored commitments have their packet rate, and keep it |
| The default ciphers reserve AES-CBC with SHA-512, which adds 1.1 µs to that tunnel's packet | A new tunnel omits AES-CBC where it could never be admitted with it. A threshold on the rate would have broken requests that work with a configured capacity |

### The link as a second budget

The link's time was a floor on the CPU costs, divided between the workers. So eight workers on 10 Gbit/s refused any tunnel above 512 Mbit/s.

| Option | Verdict |
|---|---|
| A check of the node in each planner | Admission, moves, repairs, shares and the reserve search would each have to remember it |
| The link is one more `WorkerReservation`, to which each worker forwards its changes and checks (chosen) | Every planner gets it, with the failure reserve. Only the reserve search copies reservations, and so also copies links |

Measured load is in units of a worker's cost, so each load report also gives the ratio of the link's utilization to that. The 10 Gbit/s that every veth pair reports is now ignored.

## Correction while running

| Signal | Verdict |
|---|---|
| CPU time over modelled cost | Not built. Wake-ups expand to fill the time, and runs would raise a capacity that single packets must also get |
| A receive buffer that overflows for 3 s below a utilization of 1, with few other drops (chosen) | It is the loss that P5 forbids, whatever its cause. It only lowers the capacity, and only after the harm has begun |
