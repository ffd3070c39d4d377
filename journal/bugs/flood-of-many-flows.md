# A relayed flood of many flows takes other tenants' packets

**Found by** a model's review of the manual's known limits. In virtual time, 100 networks that flood 17 destinations each cost another tenant 90,831 of 110,000 committed packets.

**Cause.** The socket filter has 1,024 rules, and the flows beyond them passed.

**Fix.** With too many rules, the flows of the networks and peers that have the most are merged into one rule each. Giving them one pass limit but measuring them apart failed for 19 of 24 seeds.

**Cost.** A quiet tunnel of a merged network shares its flood's limit.

**Test.** `FloodLimiterTest.LimitsMoreFlowsOfKnownNetworksThanItHasRules`, which passes for 24 of 24 seeds.

## Many slow floods

**Cause.** The head of a filling queue has only a few datagrams of each flow, which their tunnel's burst covers. Each flow's rate was therefore reserved in full. With 30, 40, 58 and 200 such networks,
a queue of 14,000 overflowed by 648, 1,799, 2,657 and 41,604 datagrams.

**Fix.** Eight or more such flows of one tunnel share its commitment, if their network has all its 16 flows. No datagram overflows with 20 to 200 networks, or with 40 for 12 of 12 seeds.
Taking a rate from two or four samples made the overflow worse.

**Cost.** During a flood, a tunnel's burst to many destinations counts against its network's fair share.

**Test.** `LimitsManySlowFloodsBeforeTheQueueOverflows`.

## Spoofed sources

**Cause.** They had no common aggregate, so each was too slow for a rule, or found none left.

**Fix.** Beyond 1,024 sources that are no tunnel's peer, the others form one flow, whose rule matches any source. Each tunnel's peer gets a rule that exempts it, even while it is idle.
That flow first got one source's share of the spare capacity, which [blocked new and roaming devices](spoofed-flood-blocks-new-devices.md). Fewer sources keep their own rules, which cost new devices nothing.
On real processes, one front end got 0.6 to 1.7 million datagrams a second from 100,000 loopback addresses. A device delivered all of 1,000 packets in six runs, and 3 and 8 with release 0.3.0.

**Cost.** While a queue is long, the thread hashes up to 768 addresses for each set of rules, and makes one or two more lookups for each datagram from a peer.

**Tests.** `FloodFromSpoofedSourcesTakesNoCommittedPackets`, which passes for 13 of 13 seeds, and `SocketFilterTest.PeerRuleOverridesTheRuleForAnyPeer`.

## What remains

- With over 768 tunnels, the exemptions may not fit a filter, so the common rule is not used (`KnownIssueFloodFromSpoofedSourcesTakesCommittedPacketsOfALargeGroup`).
  Classic BPF has 4,096 instructions and no table, so it cannot name 60,000 peers. That needs an eBPF map, and a privilege that the relay does not have.
- A flood that fills the link or the interrupt cores takes its packets before any program on the machine runs.
