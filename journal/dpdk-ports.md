# Nodes and front ends on DPDK

## Problem

On veth, the kernel takes about 3.6 µs of every gateway's packet, so the direct path cannot beat `ipsec-secgw`, and one worker cannot carry a committed gigabit of small packets.
A process that owns its card loses everything that the kernel did for it: ARP, routes, fragments, ICMP, and the TCP of control RPC and BGP.

## Decisions

### A TAP interface for each port

| Option | Result |
|---|---|
| ARP, neighbor discovery, routes and reassembly in the process | Not built. It would be a second copy of `NextHopTable`, the edge probes and the carrier checks, and BIRD and keepalived could not use the card |
| virtio-user with vhost-net | Needs `/dev/vhost-net`, which the test machine lacks, and maps the whole heap into the kernel |
| **A TAP interface that the operator configures** | Chosen. The direct path's code for next hops, probes and interface speeds runs unchanged |

A frame for the kernel costs the packet thread a system call, so each class has a rate limit. IKE goes straight to the `PacketRouter`, whose limits are per source.

### A module with a fixed list of drivers

Debian's shared DPDK loads every installed driver. An allow list covers only one bus, and `vdev_netvsc` and the auxiliary bus take devices on their own.
So the drivers are linked statically into one module, which only a process on this path loads. mlx5 is left out, because it needs the auxiliary bus and libibverbs.
A security update of DPDK needs a new build.

DPDK creates a directory under `/run` even with `--no-shconf`, but continues if it cannot. So `RUNTIME_DIRECTORY` is `/dev/null`.

Without huge pages, the first pool did not fit its heap: DPDK keeps each buffer within one page, so a 2.3 KB buffer took 4 KB. Virtual devices do no DMA, and now use a pool without that rule.

### A second queue behind the card's ring

A card's ring has no timestamps, drops without regard to commitments, and would delay ledger acknowledgements behind packets.
The worker therefore empties the rings at each poll into a queue of buffer handles, which does what the direct path's ring buffer and its program do.

Workers pass each other the datagrams that the card's hash has put into the wrong queue. `rte_flow` rules would save that, but no available device could test them.

### Steering threads

The front end runs `steering_function.h` on a mirror of the tables with one cache line for each tunnel. At first one thread did that, with one ring.

| Option for several threads | Result |
|---|---|
| Several processes, each on a virtual function | It was the only way. The routers must then spread the flows, and each process keeps a whole table |
| A copy of the table for each thread | Not built. A flood of many flows would get its commitment and its limit once for each thread |
| Tables without locks, as in the kernel | Not built. It needs hash tables with concurrent readers, and deferred frees |
| **One table under a reader-writer lock, taken once for each batch** | Chosen. The forwarder holds it for a whole series of changes. Meters are shared, and a lost update lets one packet more pass |

The lock is also most of the fence: after a change, every batch that has read the old target is queued. An end marker then waits until each other queue has handed
its frames to its ring, and for 500 µs more. Each thread takes 256 link counters at a time, and gives up a range that the worker would soon refuse.
Other threads pass IKE and probes to the forwarder through a bounded inbox. Each status passes through all threads, so one that hangs is noticed.

On af_packet, sending a packet costs far more than dropping it, and a flood of excess packets overflowed the front end's own ring: committed tunnels got 12%.
So a front end that cannot empty its rings drops excess packets. Dropping all excess lost the probes of light tunnels in `chaos.yaml`, just as replays came in a burst,
so each tunnel has an allowance for each backlog. The backlog was 4 ms, until a burst cost a half-idle front end 0.007% of a benchmark's packets. It is now 8 ms.

In `noisy_neighbor.yaml` the limit then was the flood itself, because its senders copy each frame into a ring under that ring's lock. No committed packet was lost in these runs:

| Rings | Sending threads | Flood, million packets/s | `flood_read_ratio`, at least 2 |
|---|---|---|---|
| 1 | 8 | 0.66 | 0.37 |
| 4 | 8 | 2.27, 2.07 | 1.72, 1.80 |
| 4 | 14 | 2.75 | 1.97 |
| 6 | 14 | 2.79, 2.99, 2.83 | 2.01, 2.09, 2.09 |

A local front end therefore has six. A card has no such lock, but no software can keep a flood above the threads' rate from overflowing its rings. That needs the card's own
meters, which no available device has.

### Frames from before the start

The first run of `chaos.yaml` delivered 10,073 outbound packets twice, and the first of them just as a front end restarted.
`net_af_packet` opens its socket for all protocols, allocates its rings, and only then binds. Meanwhile it captures every interface of the namespace, including a sibling's link.
A process now discards what its rings hold when the devices have started.

The same driver names its fanout group by the PID XOR the interface's index. Two front ends of a local cluster have close values of both, and once got the same ID, so the second did not start.
The module wraps `setsockopt()`, and lets the kernel choose the ID.

### Sleep by timer

Neither memif nor af_packet has receive interrupts in 22.11. The poll interval doubles from `batch_interval` to 1 ms while nothing arrives.
A witness [follows the period of its rounds](bypass-tuning.md).

### Local clusters

| Option for a front end | Result |
|---|---|
| A namespace of its own, behind a route | The gateway's address is local in the caller's namespace, so the route would take all of its protocols. No sibling could replace a hung front end |
| **The caller's namespace, and a BPF program that redirects to the port** | Chosen. It has the steering program's lease, and disappears with the process |
