# A widened prefix stops the old addresses of a strongSwan with kernel ESP (open)

**Found by** an independent model tester of the fixes for [OpenIKED's prefixes](added-prefix-stopped-openiked.md), also in release 0.3.0.

**Symptom.** A strongSwan had a wide `remote_ts`. After a route was changed from a /24 to a /23, packets from the /24 were lost until the old child's rekey, with `XfrmInTmplMismatch` on the device. The tunnel showed `up`.
That rekey widens the old child, which ends the outage. From then on, each rekey of either child lost 20 to 300 ms of packets. Release 0.3.0 instead repeats the outage in every lifetime.

**Cause.** The gateway sends all packets on the new, wider child. The device's more specific inbound policy for the /24 accepts only the old one. Two equal children then share one policy, which accepts only the newest.
User-space ESP, which most tests use, has no such check.

| Attempt | Result |
|---|---|
| Rekey the covered child at once | The first outage was gone, but the old addresses stopped for 4 s of a 25 s lifetime, between the rekeys of the two children |
| Delete the covered child as in a merge, and do not widen at a rekey | In one run of each case, the old addresses lost no ping, later rekeys lost 0 of 2,999, and OpenIKED still worked. strongSwan's request to reopen the child was refused. A child that also has other prefixes is not covered, and keeps the gap of the first attempt |

The second is the one to continue. It was undone because no independent tester had tried it, in particular with nested children or Libreswan. Requesting only the added addresses would avoid every overlap, and was not built.

**Tests.** In `PolicyEnforcementTest`: `KnownIssueWidenedPrefixTakesThePacketsOfAChildThatStays` and `KnownIssueRekeyOfACoveredChildLeavesTwoEqualChildren`, which are expected to fail.
