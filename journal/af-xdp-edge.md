# The AF_XDP edge, and why it does not reach 2 µs a packet

## Problem

On sockets a front end spent 88% of its time in the kernel (`packet-batching.md`), and carried about
100,000 packets/s. The goal was twice the packets per CPU-second of `ipsec-secgw`, which is under 2 µs a
packet for the whole gateway. All figures here are from veth on a 32-vCPU EPYC VM. No network card, and
so no zero-copy mode, was available.

## Ways to cross the edge

Commit 4dadfee has a prototype of each. IMIX packets cross one veth pair, with the sender, the receiving
NAPI thread and the reader on three cores of a busy machine. Figures are CPU ns per packet.

| Sending, 128 packets a batch | Three runs, with different NAPI settings |
|---|---|
| UDP `sendmmsg` | 6,181, 5,013, 4,868 |
| **AF_XDP, copy mode** | 1,195, 1,210, 1,028 |
| Packet socket, `sendmmsg`, no qdisc | 2,151, 1,841, 1,578 |
| Packet socket, transmit ring | 3,130, not run, 2,033 |
| Finished frames as one UDP GSO aggregate, which an XDP program unwraps and redirects | 2,381, 2,142, 1,992 |
| XDP frames without an skb (`BPF_F_TEST_XDP_LIVE_FRAMES`) | The kernel refused it with `EPERM`, so it is unmeasured |

The aggregate was expected to win, and had its best case: no padding, and packets sorted by size. But
segmentation allocates an skb for each packet anyway, and veth copies each again before it runs XDP.

| Receiving, with a backlog | NAPI thread | Reader |
|---|---|---|
| **AF_XDP** | 2,063, 1,993, 2,099 | 144-165 |
| An XDP program looks up the SPI and appends the packet to its worker's ring | 1,682, 2,266, 2,182 | 193-210 |
| A tc program appends to one packed ring | 2,330, 2,079, 2,491 | 120-126 |
| Packet socket ring | 2,391, 2,420, 2,918 | 102-157 |

AF_XDP on veth copies a packet twice and the tc ring once, so the ring was expected to be far cheaper. The
profile shows why it is not: copying is a seventh of the thread's time. Most of the rest is `veth_poll`,
`page_frag_free`, `sock_wfree` and other short functions that first touch what another core allocated.
With the NAPI thread on the sender's core, the first three rows fall to 1,157, 1,025 and 1,079.

**Steering stays in user space.** In XDP it gains nothing measurable, and would need a second copy of the
tables, the policers and the end markers of moves.

**Busy polling** (`SO_PREFER_BUSY_POLL`) had no effect on this socket: the NAPI thread still did all the work.

## The whole gateway

One front end, three nodes, 2,000 tunnels, `mixed`, NAPI threads on a core of their own with 200 µs of
coalescing. Ranges are over three runs, on a machine that ran only three such gateways on separate cores.

```sh
scripts/bench.sh sockets,frontends=1,queues=1,nodes=3,tunnels=2000,coalescing_us=200,packet_rate=250000,--edge=xdp
```

| Case | kpps | Thousand packets per CPU-second | Front end, cores | NAPI, cores | p99, ms |
|---|---|---|---|---|---|
| Sockets | 90 | 34-36 | 0.82-0.86 | 0.35-0.36 | 1.7-2.6 |
| AF_XDP | 90 | 37-42 | 0.53-0.58 | 0.32-0.36 | 1.5-2.6 |
| AF_XDP at night | 50 | 23-24 | 0.49-0.52 | 0.29-0.31 | 1.5-1.6 |
| AF_XDP near saturation | 400 | 119-125 | 0.92-0.95 | 0.71-0.74 | 1.9-4.3 |
| **AF_XDP**, and below it one change each | 250 | 87-95 | 0.72-0.82 | 0.52-0.54 | 1.7-1.8 |
| Generic mode | 250 | 82-94 | 0.73-0.80 | 0.56-0.63 | 1.7-2.0 |
| No coalescing | 250 | 83-89 | 0.76-0.81 | 0.56-0.60 | 1.6-3.0 |
| Coalescing 400 µs | 250 | 89-98 | 0.73-0.80 | 0.42-0.47 | 1.8-3.0 |
| Batch interval 100 µs | 250 | 80-86 | 0.79-0.82 | 0.52-0.55 | 1.2-1.3 |
| Batch interval 400 µs | 250 | 113-119 | 0.59-0.63 | 0.44-0.51 | 2.5-2.7 |
| Link MTU 1,500 in place of 9,000 | 250 | 86-96 | 0.72-0.79 | 0.51-0.54 | 1.7-2.7 |
| 64-byte packets | 250 | 93-108 | 0.59-0.71 | 0.44-0.50 | 1.5-1.8 |
| Inbound only | 250 | 94-102 | 0.62-0.66 | 0.40-0.42 | 1.8-1.9 |
| Outbound only | 250 | 116-127 | 0.74-0.81 | 0.39-0.43 | 1.1-2.1 |

One run of `scenarios/efficiency.yaml`, on unprivileged loopback sockets, gave 37,000 at a p99 of 7.8 ms on
a busy machine.

## Where the rest goes

From 50,000 to 400,000 packets/s, each further packet costs 1.2 µs in NAPI, 1.2 µs in the front end and
0.75 µs in the nodes. The remaining 2.0 cores do not depend on the load: the control plane, and six threads
that each wake up thousands of times a second. That makes night load the worst case, and at night the
front end's largest profile entry by far is the return from sleep. A longer batch interval is the only
change that helped much, and it exceeds the limit of 2 ms.

At 330,000 packets/s, 78% of the packet thread's time is in the kernel, and over half of all its time is
`xsk_sendmsg`. The largest entry, `skb_set_owner_w`, updates a counter that the receiver's core updates too.
All of its user space is 5.6% of the gateway, so no further change to lookups or copies there, and no lighter
link hop (`direct-egress.md`), gains more than a few percent.

The roofline: `ipsec-secgw` takes 3.6 µs a packet on the same links, 2.0 of them in NAPI. A gateway that only
received (1.2 to 2.0 µs) and sent (1.0 to 1.2 µs), with free cryptography, ledger, links and wake-ups, would
reach 1.1 to 1.6 times its figure. **Twice is out of reach on veth** with any mechanism measured here, and
this gateway reaches 0.43 to 0.45 times in the configuration above.

## Bulk traffic

`bulk` at 250,000 packets/s and 1,000 tunnels, with GSO on the links, on reserved cores of a busy machine:

| | Thousand packets per CPU-second | Front end, cores | NAPI, cores | Loss |
|---|---|---|---|---|
| Native, every packet as a frame | 83, 81, 81 | 0.85-0.87 | 0.75-0.79 | 0, 0.7%, 0 |
| **Native, runs through the socket with GSO** | 84, 83, 81 | 0.71-0.73 | 0.76-0.80 | None |
| Generic, with `vxlan_gro` | 87, 95, 97 | 0.73-0.75 | 0.39-0.44 | 5.9%, 0, 0 |
| Sockets, with `vxlan_gro` | 95, 100, 99 | 0.67-0.72 | 0.29 | 7.4%, 0, 0 |

GSO saves the front end 16%, which barely shows in the total at this load. A native program makes veth split
aggregates before they arrive, so generic mode and sockets receive bulk traffic more cheaply.

The losses are traffic above its commitment, shed after a congestion signal although the front end averaged
under 0.9 cores. Generic mode without `vxlan_gro` shed 2 to 4% in two of three runs on the quiet machine too.
`overload-control.md` has the causes and the fix.

## Design

**The sockets stay open.** They take fragments, unresolved neighbors and the queues of a dead front end, so
the AF_XDP code has no ARP, reassembly or ICMP. The kernel removes a closed socket from the XDP program's
map, so a crash needs no new failover mechanism.

**A BPF link holds the program**, not libxdp's dispatcher, which needs bpffs and outlives a killed process.

**No packet thread opens or closes an AF_XDP socket.** The first version did, on the guess that it takes 30 ms.
On an overloaded machine it took up to 1.5 s, and the front-end loss test failed because the watchdog had killed
the sibling as hung. The program is now attached at start, and sockets open and close on other threads.

**Routes come from netlink, on another thread.** `bpf_fib_lookup` needs forwarding to be turned on and does not
keep neighbors confirmed. A netlink query can wait while another process reconfigures interfaces.

**A destination changes path only in a gap of its traffic**, or rarely without one, because the socket and AF_XDP
may use different queues and a peer's window is 32 packets. The first version could switch within a batch,
whose frames leave before its datagrams.

## What takes the slow path

| Direction | Packets |
|---|---|
| Received | IKE on port 500, ARP, neighbor discovery and ICMP. Fragments, IP options, extension headers and VLAN tags. Frames above 1,792 bytes. In `native` mode, everything on a bond. |
| Sent | The first packets to a destination. Packets above the path MTU, or routed through another interface. Without zero-copy, traffic that comes in runs long enough for GSO. |

Routes and neighbors stay the kernel's. A thread of the front end asks for each destination's next hop, makes the kernel
keep confirming the neighbors in use, and notices a change of route, neighbor or path MTU within about a second.

Received frames have their IPv4 header checksum verified, and VXLAN its UDP checksum if it has one. Sent IPv4 datagrams
have no UDP checksum.
