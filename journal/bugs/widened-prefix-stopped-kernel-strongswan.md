# A widened prefix stopped the old addresses of a strongSwan with kernel ESP

Superseded by [derived requests](../derived-child-requests.md), which says what holds now.

**Found by** an independent model tester of the fixes for [OpenIKED's prefixes](added-prefix-stopped-openiked.md), also in release 0.3.0.

**Symptom.** A strongSwan had a wide `remote_ts`. After a route was changed from a /24 to a /23, packets from the /24 were lost until the old child's rekey, with `XfrmInTmplMismatch` on the device. The tunnel showed `up`.

**Cause.** The gateway sent all packets on the new, wider child. The device's more specific inbound policy for the /24 accepts only the old one. User-space ESP, which most tests use, has no such check.

**Fix.** A widened prefix leaves no overlapping children in an IKE SA:

- A child that the gateway has requested replaces those that it covers.
- If it only overlaps one, or the device has narrowed it to a part of one, the gateway merges them. If that fails, it rekeys the old child, which then carries its own packets again.
- A wider child that the device requests replaces the old ones once the device is known to have it.
- Older IKE SAs with the same address and port, as after crossed handshakes, also get an optional request for the widened selectors of each of their children.

| Attempt | Result |
|---|---|
| Give the covered child the wider selectors at its rekey | The device then has two equal children and one policy, and lost 46 to 49 of 3,999 pings around their rekeys |
| Only rekey the covered child at once | The old addresses stopped again for 4 s of a 25 s lifetime, between the rekeys of the two children |
| Delete only a covered child | An old child that also has other prefixes stayed, with the same gap |
| One merge for each change of the prefixes | After two changes in quick succession, an overlap stayed and lost a ping at its rekey |
| Refuse every overlapping request for 2 minutes after a merge | A strongSwan with a reloaded file could not request the widened prefix. Requests that add addresses, or that are narrower, now pass |
| Merge all children of the IKE SA | A device with one child for each subnet narrowed the merge to the wrong one, and lost 87 of 87 pings after the next rekeys, as an independent model tester of the fix showed |
| Request only on the newest IKE SA | The narrow child of the device's other IKE SA stayed, and the same tester lost 51 of 51 pings |
| Request on every older IKE SA | With two devices, the one that answered last got the outbound packets: the older in 13 of 24 runs of another independent tester |

With the fix, a strongSwan whose child had two routes lost 0 of 3,999 pings over five rekeys after one was widened. Libreswan and OpenIKED lost no ping of the old addresses.

**Cost.** Such a device loses the old addresses' packets for one exchange, or three with a merge. If it requests the wider child itself and sends nothing on it, the prefixes that both children have stop for 10 s.
A strongSwan with `close_action = start` requests each deleted child again, and is refused.

**Open.** A device that is configured with both children reopens the narrower one, and drops its packets whenever the wider one is the newer. Refusing it for good would stop a device that needs each child.
The fix to try: nodes send on the most specific child of an IKE SA.

Also open: the older of two devices keeps its narrow child, which does not cover the newer one's. So packets stay on the newer device when it stops answering
(`SecondDeviceTest.KnownIssuePacketsStayOnASilentDeviceWithAWiderChild`). The last attempt in the table repaired that. It needs nodes to prefer the newest IKE SA among equal children.

Also open: with two IKE SAs of one device and two changes, the child that its `close_action` requests on the older IKE SA can stay beside narrower ones. Neither case is fixed:

| Changes | Effect | Likely cause |
|---|---|---|
| A route and a remote prefix are widened by consecutive commands | Three pairs stopped until a rekey, in 4 of 4 runs | The newest IKE SA's child carries the packets of the older one's wider child, which thus stays unconfirmed and replaces nothing (`KnownIssueUnconfirmedWiderChildLeavesTheOldOneOnAnOlderIkeSa`). Keeping `has_widened_prefix` set for longer did not help, in 3 of 3 runs |
| A route is added, and another is widened | All pairs stopped for 10 s, in 3 of 3 runs. Before the fix, the old addresses stopped until a rekey | The older IKE SA lacks the added route, so the request is no duplicate there (`KnownIssueTwoPrefixChangesLeaveTwoIkeSasWithUnequalChildren`) |

Also open, from a tester's lead: a device that accepts only the old prefix narrows each request to its existing child, so each widening adds an equal one
(`KnownIssueEachWideningDuplicatesTheChildOfANarrowPeer`). No fix was built, since deleting either child makes a `close_action` request it again.

**Tests.** In `PolicyEnforcementTest`: `ChildOfAWidenedPrefixReplacesTheOneThatItCovers`, `ChildOfAWidenedPrefixIsMergedWithOneThatItOverlaps`, `ChildThatThePeerNarrowsToAPartOfAnOldOneIsMergedWithIt`,
`WiderChildOfThePeerReplacesTheOldOneOnceThePeerHasIt`, `ChildrenOfTwoWideningsInQuickSuccessionAreMerged`, `MergeOfAWidenedPrefixOmitsChildrenThatItDoesNotOverlap`,
`WidenedPrefixReplacesTheOldChildOfEachIkeSa`, and `KnownIssueWiderOfTwoNestedChildrenTakesThePacketsOfBoth` for the open case.
Also `TwoDevicesTest.WidenedPrefixIsNotRequestedFromTheOlderDevice`.
