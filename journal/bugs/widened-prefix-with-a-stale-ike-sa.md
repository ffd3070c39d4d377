# A widened prefix is requested only on a stale IKE SA

Superseded by [derived requests](../derived-child-requests.md), which says what holds now.

**Found by** an independent model tester of the fixes for [widened prefixes](widened-prefix-stopped-kernel-strongswan.md), also in release 0.3.0. **Open.**

**Symptom.** Both ends initiated through a NAT with random source ports, and a strongSwan kept only one of the two IKE SAs. After a route was widened, its new addresses got no packet in 5 of 5 runs, also after the stale IKE SA's removal.
With equal ports, an added route waited 138 s for that removal. In one run where both IKE SAs lived on different ports, the older kept its narrow child, and the old addresses stopped.

**Cause.** `plan_added_prefixes` chooses the last IKE SA, and `plan_widened_children` takes another port for another device. When the stale IKE SA closes, `reassign_orphaned_plans` drops a plan for all prefixes,
expecting a handshake that does not follow while another IKE SA is up.

No fix was built. The one to try: inherit that plan if an established IKE SA remains. Ignoring the port would move the packets of two devices behind one NAT to the older.

**Tests.** In `PolicyEnforcementTest`: `KnownIssueWidenedPrefixIsDroppedWithAStaleIkeSa` and `KnownIssueIkeSaOnAnotherPortKeepsItsNarrowChild`.
