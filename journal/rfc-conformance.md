# Mismatches that the RFCs' text showed

The [conformance review](conformance-review.md) lists the sections that were read. Every finding came from reading, and the new
tests were not run against the old code.

| Section | Mismatch | Fix |
|---|---|---|
| 7296, 2.8 | A child that expired without a rekey left its IKE SA. An initiating gateway then repeated CREATE_CHILD_SA forever, although a handshake would have worked | The IKE SA is deleted too |
| 7296, 2.8 and 2.25 | A peer that always answered TEMPORARY_FAILURE kept an expired SA | The 201st is a refusal. A count was chosen over a time, so that a clock jump and one collision delete nothing |
| 7296, 2.25 | A node's report of an expiring SA, repeated each second, overrode the retry delay | Only the first report sets the time |
| 7296, 2.5 and 2.21.2 | A malformed IKE_AUTH or a later major version got no answer, and a malformed EAP round got EAP Failure | Each gets its notification. A handshake keeps its first refusal, because the IV is constant |
| 7296, 2.15 | No hexadecimal keys | `psk_hex`. A prefix in `psk` would have changed the meaning of keys that release 0.1.0 takes literally |
| 7296, 2.23 | CERTREQ preceded the NAT detection payloads | Reordered |
| 7296, 3.3.6 | A response could select several suites | Refused |
| 4301, 4.4.1.1 | Narrowing dropped OPAQUE ports, and Mobility Header types were not read | Both work, with the offset check of section 7.2 |
| 4301, 6.2 | A router's ICMP error from outside the selectors was dropped, which breaks path MTU discovery | The quoted packet selects the SA. This runs only after the usual match fails |
| 4301, 7.3 | NON_FIRST_FRAGMENTS_ALSO was never sent | It is offered and answered |

## Byte lifetimes

| Option | Verdict |
|---|---|
| Derive them from the tunnel's traffic totals | Those are per tunnel, so an idle child would be rekeyed with a busy one |
| Bound bytes by sequence numbers times the MTU | Small packets would cause rekeys over 10 times too early |
| Replicate the counts in the ledger | Every tunnel would pay in each round, and the format would change |
| Count on the node, pass the counts in a move, and rekey after a failover | Chosen. Only tunnels with the setting pay for that rekey |

The packet path has one more addition per packet. `node_benchmark`, built with clang, ran alternately with and without the two additions,
27 and 26 times for 0.1 s each, on a busy machine. Both builds had the new fields. The noise would hide a few percent.

| Tunnels | With, median (range) | Without |
|---|---|---|
| 1 | 299 ns (241-414) | 303 ns (246-409) |
| 20,000 | 667 ns (455-1,019) | 680 ns (483-960) |

An earlier series of 7 runs of 1 s had medians of 295 against 314 ns, and of 661 against 597 ns.

## Revocation lists

| Option | Verdict |
|---|---|
| Verify an intermediate's list against the chain that a device presents | A wrong list would replace the right one, and fail only at a later handshake |
| Refuse a list whose issuer is not uploaded | Chosen. The error comes at the upload and says what to add |
| End sessions at `nextUpdate` | The gateway fetches no list, so one missed upload would disconnect every device |
| Refuse an expired list, and report one that goes stale | Chosen. An accepted list may be uploaded again, so that it blocks neither another list's renewal nor `apply` |

## Later fragments under port selectors

The suspected fault was that a later fragment which arrives before the first is dropped. That guess was wrong: section 7.3 leaves the
method open, and section 4.4.1.1 discards such a fragment by default. The mismatch is the opposite one, because later fragments may
pass only if both ends sent NON_FIRST_FRAGMENTS_ALSO. strongSwan 5.9.8 does not answer that notification, so the rule would drop every
fragmented datagram on its SAs with ports. The gateway still passes them, after it has checked the first fragment.
