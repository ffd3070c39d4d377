# Steering in the kernel

## Problem

The relay copies every packet into a front end and out again, on one thread. The direct path has a BPF program
find the worker and encapsulate the packet on the core that received it. The program, the relay and the simulator
must agree on every packet, and the program must keep what the relay guarantees: order across a move, and
commitments during a flood.

All figures are from one virtual machine with veth links and other work on its remaining cores. No physical card
was measured.

## One function

`steering_function.h` compiles as C for BPF and as C++. Each side supplies five accessors for packet bytes and table
entries. `KernelSteeringTest` runs about 15,000 generated and corrupted packets through both while the table
changes, and compares the worker, the drop reason and every output byte.

## Tables

Nanoseconds per lookup in a loop inside the kernel, with uniformly random tunnels, two per network, three runs:

| Tunnels | LPM trie on VNI and address | Hash on the VNI, routes in its value |
|---|---|---|
| 2,000 | 80, 80, 80 | 25, 25, 26 |
| 60,000 | 554, 560, 593 | 143, 140, 146 |
| 250,000 | 1,027, 1,041, 1,189 | 200, 231, 207 |

The trie would also need a second lookup for the VTEP. So a network's entry holds its first VTEP and up to two
routes. Larger networks have one hash bucket of 16 routes for each four prefix lengths, as in
[the relay](route-lookup.md). A tunnel's worker and standby are one word in a mapped array, so a move is one store.

Hash maps allocate entries on demand, so the capacity costs only 16 bytes per absent entry. If one is full all the
same, the program stops and the agent relays, until the entries fit again. That let 17 tenants with 1,000 tunnels of 64
scattered prefixes stop every front end's program. So a route or VTEP that does not fit sends only its own network to the agent.

`frontend_benchmark` loads 250,000 tunnels in 1.5 s, in updates of 1,024 prefixes. The longest update took 104 ms.
The guess that system calls would be the stall was wrong: it was the rehash of the agent's own table of networks,
which moved the values. With a node-based table it takes 18 ms.

The relay's user-space cost per packet in `steering_benchmark`, in ns, alternately:

| Case | Before | With the shared function |
|---|---|---|
| ESP, 8,000 tunnels | 108, 110, 99 | 96, 107, 92 |
| ESP, 60,000 | 120, 133, 192 | 98, 129, 144 |
| VXLAN, 8,000 | 212, 226, 276 | 131, 209, 208 |
| VXLAN, 60,000 | 447, 503, 564 | 342, 426, 338 |

An earlier series had ESP at 8,000 tunnels slower (73, 69, 83 against 75, 98, 107), so ESP shows no gain.

## tc or XDP

CPU µs per packet in the receiving NAPI threads, which on veth include the node's receive program. One front end,
2,000 tunnels, 600,000 packets/s offered, alternately:

| Traffic | tc | Native XDP |
|---|---|---|
| `mixed` | 3.12, 3.15, 3.00 | 3.47, 3.60, 3.42, with up to 0.18% loss |
| `bulk` | 1.25, 1.27, 1.15 | 3.79, 3.99, 3.15, saturated at 500,000 to 570,000 packets/s |

XDP sees no aggregates, so tc is the default. veth is unfair to XDP on `mixed`: a third of its time is veth copying
each socket buffer into a page, which a card's driver does not do. So it stays as the switch `xdp_steering`. The tc
program is attached then too, and takes the packets for local workers. For these runs, the nodes' internal veths
had GRO turned on by hand, without which veth refuses XDP frames.

## Cost per packet

The share of the NAPI threads' samples in the program's main function, on `mixed`, one profile each:

| Version | Share |
|---|---|
| A barrier, a shared counter and a shared meter for each packet | 11.8%, 11.0% |
| Without the barrier | 10.8% |
| Each CPU also takes 32 counter values at a time, and charges the meter once for them | 9.0% |

That is about 0.06 µs, which the total's noise hides. Atomic operations were the wrong suspect. Half of the
remaining samples are at two places in the code, which suggests cache misses: the packet was written by another core,
and tunnel indexes are random. The network lookup adds 3 to 6%. The rest of those threads is the kernel's: GRO,
veth, freeing the buffer, and the copy into the worker's ring.

The agent caches each worker's MAC addresses, and the program calls `bpf_redirect`. `bpf_fib_lookup` refuses an
interface without forwarding, and `bpf_redirect_neigh` repeats a lookup for each packet.

A packet for a worker on the same machine goes to the ingress of `lo`, where the node's program takes it. That passes
the CPU's backlog once, for roughly 0.15 µs. Avoiding it needs the node's program on the outside interface, where a
node should accept nothing. A worker that reads a socket gets the packet through the output path of `lo`, because the
IP stack drops other packets with a local source address.

## Aggregates

GRO joins datagrams by their outer ports alone, so the program checks that all segments belong to one tunnel. It
leaves any other aggregate to the kernel to split and to the agent to relay, and later packets can overtake those.

A kernel VTEP on the same machine sends one VXLAN datagram with many TCP segments. A tenant could imitate that with a
false inner length, and so receive the datagrams that GRO put behind its own. The two differ only in
`skb->encapsulation`, which a program learns from `bpf_skb_adjust_room` failing with `EALREADY`.

## End markers

An RCU grace period would add tens of milliseconds to a move. Instead each CPU has a sequence number that is odd during
a run. The agent stores the target, waits for the odd numbers to change, and waits 500 µs more, because the kernel sends
a packet after its run. One fence serves all waiting markers. The last wait is not a proof: a CPU that stalls between
the run and the transmission makes a packet late, and the old worker then passes it on, out of order.

## Floods

Workers' rate limits arrive some tens of milliseconds after a flood starts. `noisy_neighbor.yaml` sends 3.9 million
packets/s, which fill a worker's 32 MiB ring in about 20 ms.

| Design | Result |
|---|---|
| Beyond a fixed rate per worker, drop what exceeds commitments. An aggregate's segments count a quarter | The ring overflowed, and committed delivery was 99.85%. A lower rate would cap a fast tunnel, and several front ends multiply any rate |
| Beyond a budget per worker, mark what exceeds commitments. The node drops marked packets while the ring is over half full | No committed packet lost in six of seven runs. In the other, delivery was 98.8%, and the generator's own sockets dropped 356 packets |

Only the node knows its queue, and only the front end can afford to classify, so the second design needs no estimate
of a worker's speed. The budget only saves the per-tunnel lookups in normal traffic. No state is per flow.

A limit of 60 packets/s then broke the limited tunnel's own commitment in `full_pool.yaml`. One aggregate of 44 packets
used up 0.7 s of the limit, and the worker kept only 250 ms of it. Now an aggregate uses up at most 31 ms, and the worker
drops the surplus.

## Several front ends on one machine

A program runs on the core that received the packet, so dividing flows among programs adds no capacity, and a dead
front end's share would need a timeout. The first program in the tcx chain takes everything. Its link vanishes with its
process, and its lease ends `failure_timeout` after both of its threads last ran. The next program then takes the next packet.

An expired lease was at first renewed only once the sockets had drained, so that steered packets would not overtake queued ones. But a direct front end
carries more than its relay can, and committed traffic is not filtered. After a pause of 1 s under such a load, it had not steered again 30 s later.
The wait now ends after `failure_timeout`. Floods above a commitment had hidden this, because the socket filter drains them.
