# An added prefix stopped an OpenIKED's other prefixes

**Found by** an independent model tester of clients.

**Symptom.** An OpenIKED 7.2 had a policy that already covered a new route or remote prefix. Once that was added, the old prefix answered 0 of 30 pings, with drops as `selector_mismatch`, until its child's next rekey. The tunnel showed `up`.

**Cause.** The gateway requests a child for only the added prefix. OpenIKED answers with all the selectors of its policy, and sends the packets of all on its newest child. The gateway narrowed that answer to its request.

**Fix.** If an answer overlaps the request and has more of the tunnel's prefixes, the child gets those too, and the children that it covers are deleted as in a merge. Otherwise their next rekey would make a narrow child the newest again.

That missed a widened prefix, whose new child equals the request and covers the old one, as an independent model tester of the fix showed. The added addresses stopped at each rekey of the old child.
The new child now [replaces the one that it covers](widened-prefix-stopped-kernel-strongswan.md).

| Alternative | Why not |
|---|---|
| Accept a packet that any child of the IKE SA covers | It weakens the check of each SA's selectors |
| Request all prefixes first | Every other device that lacks the new prefix would replace or duplicate a working child at each change |

**Tests.** In `PolicyEnforcementTest`: `ChildThatThePeerAnswersWithMoreSelectorsReplacesTheOldOne` and `ChildOfAWidenedPrefixReplacesTheOneThatItCovers`.
