# A VTEP could join the fragments of two tenants

**Found by** a model's review of the documented limits of release 0.3.0.

**How it showed.** If an inner packet and 50 bytes exceeded the MTU toward its VTEP, both data paths sent IPv4 fragments, and routers could fragment a packet whose inner one had no DF.
The test showed the fragments. No wrong join was produced.

**Cause.** All tenants share their source address and a 16-bit ID, and only the first fragment has the VNI.
A wrong join needs equal IDs within the VTEP's reassembly time, and then passes the UDP checksum once in 65,536 times (RFC 4963).

**Fix.** VXLAN over IPv4 has DF. A worker treats the VTEP's MTU like the tunnel's: it fragments the inner packet or returns "packet too big".
It learns that MTU from routers' errors, as before, and now also from its own output or the relaying front end, when one of them finds a datagram too large.
Those two make the inner fragments or the error themselves until the worker knows, so no packet is lost silently to a local MTU, also with a node of 0.3.0 behind an upgraded front end.

| Rejected option | Obstacle |
|---|---|
| Divide the IDs between tenants or workers | There are 65,536 for 30,000 tenants, so one lost fragment would corrupt that tenant's next packets. The relay's kernel chooses its own |
| Fragment the inner packet whatever its DF | It is forbidden for IPv6 and for DF, whose packets often have the ID 0 |

**Cost.** A packet with DF above the MTU is refused, where it arrived in fragments. If a router has the smaller MTU, packets are lost until its error arrives, every 10 minutes, and for good if the
underlay drops ICMP. The operator must then set the MTU on the route. Each inbound packet takes a few more comparisons, and a second route lookup while any VTEP has a reported MTU.

**Tests.** `test_vtep_need_not_reassemble_vxlan_over_ipv4` and `VtepMtuTest.FragmentsOrRefusesTheInnerPacket`. `test_packet_above_the_path_mtu_to_a_vtep_is_delivered` required the outer fragments over IPv4.
Its replacement, `test_packet_above_the_path_mtu_to_a_vtep_causes_no_lasting_loss`, requires inner fragments, the exact MTU in the error, and no outer fragment.
Field case 12 and the round trips of 3,000 bytes likewise expect the inner MTU of 1,450.

**Regressions.** An independent model tester of this fix found three in its first version:

| Symptom | Fix | Test |
|---|---|---|
| The direct path ignored an error that quotes only the UDP header, and lost large packets for good | A source port in VXLAN's range suffices | `ShortQuoteCountsOnlyForAVxlanSourcePort` |
| Under selectors without ICMP, each worker dropped packets with DF until it knew the MTU | The selectors alone decide on outer fragments, which costs a second match for each packet above 502 bytes | `VxlanHasNoDfIfSelectorsAllowNoIcmpError` |
| The MSS ignored the VTEP's MTU | It follows a known one. A connection that opens earlier relies on the ICMP error | `VtepMtuTest.LowersTheMss` |

**What remains.** A packet that may be neither fragmented nor refused still gets outer fragments, because the alternative is to lose it silently: IPv6 of up to 1,280 bytes on an underlay below 1,330,
and a packet with DF whose selectors allow no ICMP (`VtepMtuTest.KnownIssuePacketThatCannotBeRefusedNeedsOuterFragments`). A wrong join needs two tenants that both send such packets.

Two costs have tests that are expected to fail: `test_packet_without_df_reaches_a_vtep_on_a_path_without_icmp` and `test_first_tcp_connection_has_an_mss_that_fits_the_vtep`.

| Case | Why it stays |
|---|---|
| A router has the smaller MTU, and its errors are dropped | The gateway sees the same as on a good path, and a VTEP need not answer a probe. So it must either let routers fragment, which is this bug, or fragment every tenant's packets to a minimal size |
| The first MSS | Only the gateway's own link and route could be known in advance, and not a router's MTU. That needs a route query for each VTEP on the packet path, and was not built. The sender gets an ICMP error, and the MSS that matters is that of the cloud host, whose own MTU is normally the underlay's less 50 |
| A packet that can be neither fragmented nor refused | It is either lost or in outer fragments. Those are safe only if no ID repeats toward a VTEP within its reassembly time (RFC 6864), across all nodes and front ends, and the relay's kernel chooses its own IDs |
