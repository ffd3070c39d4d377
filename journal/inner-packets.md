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

## The resulting rules

- **MSS.** The option in a SYN is lowered in both directions to fit the limit. Without `mtu` it also fits 1,400-byte inner and
  1,500-byte outer packets, which usually gives 1,360 for IPv4.
- **Path MTU.** A router's "packet too big" counts if it quotes the device's address and a current SPI. It lasts 10 minutes and
  outlasts rekeys. A move or failover keeps it unless a rekey came first. Front ends need `CAP_NET_RAW` to read it. Without
  that, only their kernel learns it, and fragments ESP.
- **ICMP errors** have the rejected packet's destination as their source, because the gateway has no address in the tenant's
  network. Each tunnel sends at most 1,000 a second, in bursts of 100. If no SA can carry the error to the device, the large
  packet is delivered instead. An error from a router outside the selectors passes, in either direction, if it goes to the sender
  of the packet that it quotes and the SA carries replies to that packet (RFC 4301, section 6.2).
- **Fragments** pass without reassembly. Under selectors with ports, a later fragment passes only after its first one
  (RFC 4301, section 7.3), for 32 datagrams at a time in each direction of an SA. The front end's kernel reassembles outer fragments.

| Field | To the device | To the tenant network |
|---|---|---|
| Inner TTL or hop limit | Decremented. At zero: ICMP "time exceeded", and `hop_limit_exceeded` | The same |
| Inner DSCP | Unchanged, and copied to the outer header | Unchanged. The outer one is 0 |
| ECN (RFC 6040) | The old outer mark is merged into the inner one, which is copied to the new outer header. CE on a packet without ECN drops it as `congestion_without_ecn` | The same |
| Outer DF | Copied from IPv4, and set for IPv6 above 1,280 bytes. Clear above the known path MTU | The same |
