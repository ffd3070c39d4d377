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

### Steering on the forwarder's thread

The front end runs `steering_function.h` on its one packet thread, on a mirror of the tables with one cache line for each tunnel.
An end marker then follows the packets in the same transmit queue, and needs no fence. Several threads would need the BPF program's fence and tables with concurrent readers.

On af_packet, sending a packet costs far more than dropping it, and a flood of excess packets overflowed the front end's own ring: committed tunnels got 12%.
So a front end that cannot empty its rings drops excess packets. The next run gave 50%. Both ran on an overloaded machine, and were invalid, so the gain is not established.
Dropping all excess lost the probes of light tunnels in `chaos.yaml`, just as replays came in a burst. Each tunnel now has an allowance for each backlog.

### Frames from before the start

The first run of `chaos.yaml` delivered 10,073 outbound packets twice, and the first of them just as a front end restarted.
`net_af_packet` opens its socket for all protocols, allocates its rings, and only then binds. Meanwhile it captures every interface of the namespace, including a sibling's link.
A process now discards what its rings hold when the devices have started.

The same driver names its fanout group by the PID XOR the interface's index. Two front ends of a local cluster have close values of both, and once got the same ID, so the second did not start.
The module wraps `setsockopt()`, and lets the kernel choose the ID.

### Sleep by timer

Neither memif nor af_packet has receive interrupts in 22.11. The poll interval doubles from `batch_interval` to 1 ms while nothing arrives.

### Local clusters

| Option for a front end | Result |
|---|---|
| A namespace of its own, behind a route | The gateway's address is local in the caller's namespace, so the route would take all of its protocols. No sibling could replace a hung front end |
| **The caller's namespace, and a BPF program that redirects to the port** | Chosen. It has the steering program's lease, and disappears with the process |
