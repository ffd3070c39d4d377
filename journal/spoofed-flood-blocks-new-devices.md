# A flood from just over 1,024 sources blocks new and roaming devices

**Found by** an independent model tester of the [fix for spoofed sources](flood-of-many-flows.md#spoofed-sources), of which it is a regression. This is open.

One relay front end got about 500,000 forged ESP packets a second. After 3 s, one device changed its address and a strongSwan started. Each cell is one run of 15 s on four shared cores.

| Sources | Loss of the roaming device; handshake | Before that fix |
|---|---|---|
| 1,000 | 50 packets; 0.2 s | Not run |
| 1,040 | 97%; none | No loss; 0.1 s |
| 1,100 | 91%; none | Every tunnel lost packets from second 13; 0.1 s |
| 1,600 | 90%; none | Every tunnel lost 80%; 12 s |

With 50,000 sources, the device lost up to 60%, where every tunnel had lost 97%. That fix stays, because the loss of established tunnels' commitments was worse.

**Cause**, from reading the code. `FloodLimiter::admit_source` lets the flood keep all 1,024 measured entries, so a new source joins the `flow_kind_any_peer` flow with the flood's other sources.
`FlowTable::set_pass_limits` gives that flow one share of about 1,025. The response to the address check is dropped too, so a roaming device stays unknown.

**Left to try.** No fix has been attempted.

- Give that flow half of the unknown sources' spare capacity. It would then pass whole while the flood has few sources in it.
- Give IKE messages of unknown sources a flow apart from their ESP, so that forged ESP costs no handshake or address check. This changes the flow kinds of the socket filter.

**Test.** `FloodLimiterTest.KnownIssueFloodJustAboveTheSourceLimitBlocksNewPeers`. Its limit of 90% loss is that of `FloodFromSpoofedSourcesTakesNoCommittedPackets`, which has 10,000 sources.
