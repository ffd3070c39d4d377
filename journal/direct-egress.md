# How a node sends for itself

## Problem

On the relay a packet returns to a front end, which sends it. On the direct path the worker sends it, from an address that its
machine need not hold. Sending is the worker's largest cost per packet. All figures are from veth on a shared 32-vCPU VM whose
kernel zeroes every allocation. No network card was available.

## The first attempt, which was rejected

Commit 7102d61 let nodes send through AF_XDP while front ends still relayed the input. It gained 3 to 7% (77.7 to 81.6 thousand
packets per CPU-second, against 80.2 to 87.3), because two thirds of what the front end saved reappeared on the nodes. The
conclusion, that direct return is not worth its privileges, was wrong: it pays only together with steering in the kernel,
which removes the front end's thread altogether.

## Mechanisms

A test program sent batches through one veth, whose receiver was a NAPI thread on another core. The figures are the sender's
nanoseconds per packet. Single packets are IMIX, and a run has packets of 1,420 bytes.

| Mechanism | Single, 64 a batch (three runs) | Single, 128 a batch (median of nine) | Runs of 2 | Runs of 44 |
|---|---|---|---|---|
| **AF_XDP, copy mode** | 980, 1,052, 1,065 | 718 (515 to 809) | 1,085 | 1,025 |
| The same, 32 frames a call | 928, 867, 603 | | 865 | 751 |
| **Packet socket, `sendmmsg`, GSO** | 916, 927, 815 | 1,089 (871 to 1,237) | 781 | 230 |
| The same, an address in each message | 1,058, 1,132, 1,228 | | 847 | 239 |
| The same, no queueing discipline | 962, 970, 1,104 | 1,104 (786 to 1,186; eight runs) | 642 | 213 |
| Transmit ring | 1,720, 2,010, 2,040 | | 1,646 | 628 |
| Transmit ring, copied into the packet's head | 953, 1,034, 1,138 | 1,199 (973 to 1,277) | 1,130 | 356 |
| Transparent UDP socket | 1,605, 1,892, 2,072 | | 1,995 | 280 |

The first series ran each mechanism in turn, and showed no advantage for AF_XDP. So the first version had only the packet socket.
That was noise: the second series alternated them, and AF_XDP saved a third. The whole gateway agrees. On `mixed` at 500,000
packets/s, in alternating runs, nodes took 4.13, 4.06 and 3.93 µs a packet with it, and 4.43, 4.33 and 4.43 without.

- A larger budget per call gained nothing measurable at these batch sizes.
- Bypassing the queueing discipline gained nothing. It also lost packets when veth's ring of 256 filled, which ended one run in each series.
- The transmit ring copies nothing, but taking page references costs more than copying a small packet.
- A UDP socket has one source port, so a flow hash would need many.
- Of what AF_XDP still costs, 19% is zeroing buffers that another core has freed, and 12% a counter that both cores update.
  Zero-copy mode would avoid both, but takes over the queue's input too, and could not be tested.

## Order between the two

They may use different queues of the card, and a peer's window is 32 packets. The relay chose per destination and switched in a
gap of 2 ms, which is a guess. Here each interface has one queue and one mechanism at a time, and changes only when the other's
frames have left: AF_XDP's completion ring is drained, or the socket's `SIOCOUTQ` is zero. A change toward the socket waits for
that, so that a fast tunnel cannot be stuck without GSO. The price is that a worker with both kinds of traffic sends all of it one way.

## Next hops

| Option | Verdict |
|---|---|
| Send through a UDP socket until the answer arrives, as the relay did | Not built. It is a third queue, and needs a socket per source port. |
| Ask for each route on another thread | Not built. Every new destination would wait. |
| Routes on the worker's thread, neighbors on another | Chosen. A route query takes no lock, so only a new next hop waits. |

A change of routes outdates every cached one. A flush refreshes eight, and all whose next hop is gone. Packets for an unresolved next
hop wait for 1.2 s in 32 MiB. On overflow the next hop that has waited longest loses its own, which is a dead one.

That was not enough for a fresh worker that got a tunnel of several Gbit/s: it lost 47,000 packets in some runs. The probable cause is that
reading the interface waited for the kernel's global network lock. That query is gone, and workers now resolve their routers before they have traffic.

## When a node cannot send

Send errors and unresolved destinations cannot count, because a tenant could evict every node in turn with one dead VTEP. Remembering
which routes have worked fails after a restart. So a node checks routes that the operator names, or the default route. It then fails its
probes and does not rejoin, or it would take tunnels back and lose them again.

With its default timers the kernel can take 50 s to give up on a silent router. With those of `examples/sysctl.conf`, the worst outage in one
timed run of `tests/test_direct_deployment.py`, which has this fault, was 1.3 s. When every machine lost the router for 7 s, two nodes and two
front ends were evicted, and traffic returned 1.5 s after the repair without a renegotiation.
