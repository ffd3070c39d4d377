# A widened prefix stopped the old addresses of a strongSwan with kernel ESP

**Found by** an independent model tester of the fixes for [OpenIKED's prefixes](added-prefix-stopped-openiked.md), also in release 0.3.0.

**Symptom.** A strongSwan had a wide `remote_ts`. After a route was changed from a /24 to a /23, packets from the /24 were lost until the old child's rekey, with `XfrmInTmplMismatch` on the device. The tunnel showed `up`.

**Cause.** The gateway sent all packets on the new, wider child. The device's more specific inbound policy for the /24 accepts only the old one. User-space ESP, which most tests use, has no such check.

**Fix.** A child that the gateway has requested replaces the children that it covers, as in a merge. One that it only overlaps is rekeyed at once, and so is the newest and carries its own packets again.

| Attempt | Result |
|---|---|
| Give the covered child the wider selectors at its rekey | The device then has two equal children and one policy, and lost 46 to 49 of 3,999 pings around their rekeys |
| Only rekey the covered child at once | The old addresses stopped again for 4 s of a 25 s lifetime, between the rekeys of the two children |

**Cost.** Such a device loses the old addresses' packets for one exchange. A strongSwan with `close_action = start` requests the deleted child again, and is refused.

**Open.** If the old child also has other prefixes, it stays, and the gap of the second attempt remains. The fix to try: request only the added addresses, and the whole prefix only if the device refuses that.

**Tests.** In `PolicyEnforcementTest`: `ChildOfAWidenedPrefixReplacesTheOneThatItCovers`, and `KnownIssueChildOfAWidenedPrefixTakesPacketsOfOneThatItOverlaps` for the open case.
