# Conformance review

The code was read against its sources, and the manual's caveats against the rule that a wrong result under default
settings is a fault. Every finding came from reading. The new tests were not run against the old code.

## What was compared

Only the listed sections were opened. A first pass compared most of RFC 7296 and 4301 from memory, and missed most of what
their text [then showed](rfc-conformance.md). [Store limits](store-limits.md) has the comparison with etcd's and Linux's sources.

| Source | Sections | Result |
|---|---|---|
| RFC 7296 | 1 to 4 | [Mismatches](rfc-conformance.md): fixed, or listed as deviations |
| RFC 4301 | 4.1 to 8.2, and 8.2.1 up to its case 2 | The same |
| RFC 4303 | 2.2.1 to 2.8; 3.3.2.1 to the overflow rule of 3.3.3; 3.4 | Agrees. The transform can make dummy packets, but no setting sends them |
| RFC 4106, 3948, 6040 | 3 to 8; 2 to 4; 4.2 | Agree |
| RFC 7348 | 4.3 to 6.1 | A zero UDP checksum over IPv6: fixed. Fragmentation: a deviation |
| RFC 7383 | 2.5.1 to 2.6.1 | Reassembly timeout: fixed |
| RFC 7427 | 3, 4 | Agrees. If the peer lists no SHA-2 hash, the gateway uses an older AUTH method |
| RFC 4555 | 3.5, 3.7 to 3.12 | Return routability, and NO_NATS_ALLOWED in IKE_AUTH: fixed |
| etcd | Compaction, 128 operations, 1.5 MiB requests, unknown outcomes | Agree. Record and page sizes: fixed |
| Linux | Partial `sendmmsg`, 64 GSO segments, GSO above the MTU, buffer caps | Agree |

## Return routability

The holder of a tunnel's keys could direct its traffic at any address with one spoofed packet. MOBIKE was one of four ways.
The others were any stored IKE request, an ESP packet, and an IKE_AUTH from another address than its IKE_SA_INIT.

| Option | Verdict |
|---|---|
| COOKIE2 for MOBIKE only | A device that omits MOBIKE_SUPPORTED avoids it |
| The existing empty probe | It stops replays, but the key holder can answer it without receiving it |
| Delete the IKE SA if COOKIE2 is ignored | Such a device would renegotiate whenever its NAT changes address |
| COOKIE2, and otherwise an IKE SA rekey | Chosen. Nobody can answer on the new SA without the nonce that went only to the new address |
| Nodes send nothing to an unverified address | An address change would cost a second, and would need the store |
| Nodes send it 8 KiB and three times what they receive | Chosen. Field case 10 keeps its outage limit of 20 ms |

An unanswered request must also go to the old address, or it blocks the window. It then proves nothing, so that fact is
stored before it leaves. The 8 KiB are per child SA and owner, so each rekey renews them.

## Other fixes

| Fault | Fix |
|---|---|
| A session record that did not decrypt or parse stopped each controller that read it | That tunnel's SAs are discarded, and its earlier handshakes stay refused. An empty SA set is never sent in place of an unreadable one, because the SAs could return later without their counters |
| A session above 1 MB aborted the controller. By estimate a peer could build one from selectors and echoed COOKIE2 values | Such a session's SAs are deleted, and at most 64 bytes of COOKIE2 are echoed |
| A snapshot page of 5,000 large records had 2 s to arrive, and was repeated unchanged | A failed page is repeated at an eighth of its size |
| Rekeys kept a session alive after its certificate expired | The expiry starts a reauthentication of 5 minutes. An earlier start would loop on the same certificate |
| A CRL with a wrong signature, a delta CRL or an indirect one replaced the real list and revoked the wrong set | They are refused |
| One tenant could displace the whole audit log in 11 minutes | A tenant above 10,000 entries loses its own first |
| Both edge back ends dropped VXLAN over IPv6 with a zero checksum | It is accepted |
| A missing legacy provider aborted the controller at the first password | It is an error of that request or sign-in |
| The simulator ignored the IVs of IKE fragments | It checks them. This change has no test of its own |

## Left

[Compatibility](../docs/compatibility.md#deviations-from-the-rfcs) lists the remaining deviations from the RFCs.

## Fuzzers

Each ran once for 180 s under ASan on a busy machine, before these fixes, and found nothing.

| Fuzzer | Inputs |
|---|---|
| `path_mtu_fuzzer` | 701,536 |
| `ike_sign_in_fuzzer` | 170,260 |
| `ike_certificate_fuzzer` | 49,575 |
| `ike_fragment_fuzzer` | 27,725 |
