# The flood filter drops committed packets of the flooding network

**Found by** a model's tests of the [flood filter](../flood-filter.md). This is open.

**Cause.** A socket filter has no state and no clock, so it drops at random with a probability that the thread sets afterwards.

- A rule outlasts its flood until missing samples show the end (`KnownIssueRuleOutlastsItsFlood`), which costs 3 packets there. Reacting to one missing sample instead of four lost the same 3,
  and failed `KeepsCommitmentsOfCoalescedFloodsThroughStalls`. The first packet after a flood meets the same program as the last one of it, so no stateless filter can pass one and drop the other.
- A quiet tunnel had no rule of its own once its network flooded 16 other destinations, and lost packets throughout.

**Partial fix.** A filtered network takes up to 48 more flows from tunnels that have not exceeded their commitments (`QuietTunnelLeavesTheLimitOfItsNetworksFlood`).
The tunnel now loses 3 to 20 packets over 13 seeds, and none after 200 ms while it keeps sending. Before, it lost 42 of its first 50, and so on. The thread must read a packet before it can spare its flow, so the first ones are still lost
(`KnownIssueQuietTunnelSharesTheLimitOfItsNetworksFlood`).

The direct path has a bucket for each tunnel in the kernel, and neither fault.

## A sparse flow is not spared

**Found by** an independent model tester of the partial fix. Beside a flood of 500,000 packets a second to 199 destinations, another tunnel of that network sent a packet every 2 s,
and lost 7 and 6 of 7. With 10 packets a second it lost none of 147.

**Cause.** `FlowTable::finish_interval` erases a spared flow after `overload_timeout` (1 s) without a packet, although its aggregate is still filtered.

**Fix.** A conforming flow stays while its aggregate is filtered and has at most 48 flows. The last 16 entries thereby stay free for new flows.
That does not spare a flow's first packets: at 2 packets a second, none passed for 5 and 10 s. Only rules that match a tunnel's prefixes would, and a network can have more prefixes than a filter has instructions.

An independent model tester still lost 0 to 3 of 6 sparse packets in a run. A pause of the flood has that effect: one interval without the aggregate's rule erases its idle flows
(`KnownIssuePauseOfAFloodEndsTheRuleOfAnIdleTunnel`). Keeping them until the aggregate expires was not tried.

**Tests.** `IdleTunnelStaysOutsideTheLimitOfItsNetworksFlood` and `IdleFlowsLeaveRulesForNewOnes`.

## The tests that fail for other seeds

Of 24 other seeds, `RestoresCommitmentsWhenFloodsEndBesideAnother` failed for 2, which is the first fault above. With the [fix for large commitments](flood-of-large-commitment.md) it failed for none, which may be chance.

`KeepsCommitmentsOfCoalescedFloodsThroughStalls` fails for 3 before and after, with gaps of 105 to 129 ms in one of its eight flows. All eight go to one tunnel, and a commitment is that of
the tunnel, so such a gap alone breaks no promise. The test keeps its seed and its limit.
