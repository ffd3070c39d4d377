# MTU, ICMP, DSCP and ECN

**Problem.** Inner packets crossed unchanged. Anything above about 1,438 bytes became outer fragments, which many NATs drop,
and congestion marks were lost at each encapsulation.

**Where.** Only the node sees both directions in plaintext and knows the SA's overhead, so it does all of the work.

**The default MTU.** Most gateways answer DF packets above a fixed size with ICMP. Here such packets already passed as outer
fragments, and a sender that ignores ICMP would have lost them after an upgrade. So the default only clamps the MSS, and ICMP
starts when `mtu` is set or a router reports a path MTU.

**Getting a path MTU to the node.** The ICMP message quotes the outbound SPI, which the device chose and which names no
tunnel. With ECMP it may also reach a front end that is not the tunnel's egress. These options were reasoned, not built:

| Option | Why not |
|---|---|
| `IP_RECVERR` on the NAT-T socket | It needs no privilege, but a pending error fails the socket's next send, for any tenant |
| Through the controllers and the store | An unauthenticated packet would cause store writes |
| A new link record to every worker | Released workers drop the rest of a segment after an unknown type, and one ICMP message becomes hundreds |

Instead a raw ICMP socket fills a bounded log, and probe responses carry it, 32 reports at a time. Released workers ignore that
payload. Every worker gets every report, so a move needs no new state. The cost: after a rekey and then a move, the target has
a report only for the old SPI, and the front end's kernel fragments until its own entry expires.

**DSCP on the link.** The record's flags had six free bits, and the DS field has eight. ECN took two. A nonzero DSCP adds a byte,
only towards members whose records announce that they read it.

**Traps.**

- An ICMP error about a CBC packet is queued for encryption while the batch's results are being read. Without a second run of
  the batch it would leave as plaintext.
- The front end cuts TCP aggregates at 1,400 bytes. Under a lower MTU, ICMP about those pieces would never stop, because their
  sender already obeys it. The record marks them, and the node cuts them again.
- A packet that waits for sequence numbers is processed twice, so the TTL changes only after that point.

**Cost.** `node_benchmark` with 2,000 AES-256-GCM tunnels, linked with the previous and the new `packet_path.cc`, 30 alternating
runs of a clang build on a busy machine: the medians were 384 and 389 ns a packet, the lower quartiles 327 and 352, and the best
runs 265 and 297. So the cost is up to about 30 ns, of about 10 µs for the whole gateway. The front end's part was not measured.
