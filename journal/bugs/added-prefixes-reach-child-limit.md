# Prefixes that are added one at a time reach the limit of child SAs

Superseded by [derived requests](../derived-child-requests.md), which says what holds now.

**Found by** an independent model tester of devices and clients, in release 0.3.0.

With a device that accepts 10.0.0.0/8, 105 routes were added one at a time. The gateway creates one child SA for each, so the routes from the 101st on
carried nothing until the device reconnected. A wide `selector` on the network avoids it.

A tunnel with 64 remote prefixes reaches the limit of 1,024 selectors at its 15th added route.

A rekey cannot widen a child, because strongSwan narrows the request to the old selectors.

A first merge was built and reverted. Near the limit, the gateway requested one child for all prefixes, and deleted those that it covered. With strongSwan and one remote prefix
that lost no packet. An independent model tester of the fix found it worse than the bug, which harms only new prefixes:

| Case | Result |
|---|---|
| 64 remote prefixes and `close_action = start` | The device answered each deletion with a request for a full duplicate, so every later route caused another merge. A working subnet lost packets for 2.9 to 56 s |
| 249 IPv6 selectors | strongSwan ignored the oversized request, which ended the IKE SA |
| The device gets its new file after the routes were added | The merge came too early, and the limit was still reached |

**Fix.** When an accepted child nears the limit or exceeds it, the gateway requests one child for the selectors that the device has already accepted, as far as they fit one message.
It does so at most once for each change of the prefixes. It then deletes the covered children, and for 2 minutes refuses requests for duplicates.

**Cost.** With 64 remote prefixes, `close_action = start` and strongSwan's user-space ESP, one merge lost outbound packets for 0.01 to 0.36 s in three runs, and none in one run with `close_action = none`.
With one remote prefix and 105 routes, two runs lost none. The refused duplicates appear as `negotiation_failed` events. A device that takes only one pair of prefixes for each child SA still reaches the limit.

**Tests.** `PolicyEnforcementTest.ChildrenOfPrefixesThatAreAddedOneAtATimeAreMerged`, `test_merged_children_are_not_reopened`.
