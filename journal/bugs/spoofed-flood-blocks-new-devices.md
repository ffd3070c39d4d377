# A flood from just over 1,024 sources blocks new and roaming devices

**Found by** an independent model tester of the [fix for spoofed sources](flood-of-many-flows.md#spoofed-sources), of which it is a regression.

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

**Fix.** The filter tells IKE from ESP by the version and exchange type, so the unmeasured sources have one flow for each. Those two get the spare capacity of a network instead of that of one source.
A source whose rule does not fit the filter falls to their limit, which is now more lenient. So known and measured peers together take at most 1,008 rules, and the flows return to a source's share while all 1,024 are in use.

On real processes, a new address sent 20 IKE_SA_INIT requests without retransmission, beside forged ESP from 1,040 sources: 5 were answered before the fix, and 20 after it, also with 1,600 and 50,000 sources. Each ran once.

**Cost.** While the peers' sockets have a rule, the filter runs up to 18 more instructions for each datagram. With 768 devices, only 240 other sources have rules of their own.

**Tests.** `FloodLimiterTest.FloodJustAboveTheSourceLimitSparesNewPeers`, `SpoofedFloodTest` and `SocketFilterTest.IkeAndEspOfAnyPeerHaveSeparateRules`.

**What remains.** A flood of IKE messages shares the new devices' limit, because nothing in a first request tells them apart.
So does ESP that imitates the header's 12 bits: an independent model tester connected 15 to 16 of 20 devices beside it (`KnownIssueEspThatImitatesIkeBlocksNewPeers`). Requiring the non-ESP marker would not help, because a forger can send that too.
Other floods that take the last rules lower that limit (`KnownIssueFloodsThatNeedEveryRuleBlockNewPeers`).
The tenants' and the peers' sockets have separate filters, so each side could have 1,024 rules. That was not built, and a flood from peers alone could still take them.
