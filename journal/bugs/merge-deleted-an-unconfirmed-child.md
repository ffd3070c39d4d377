# A merge deleted a rekeyed child that the device did not have yet

Superseded by [derived requests](../derived-child-requests.md), which says what holds now.

**Found by** an independent model tester of the fix for [widened prefixes](widened-prefix-stopped-kernel-strongswan.md).

**Symptom.** A strongSwan with kernel ESP rekeyed the children of 20 tunnels while a route was widened. The old addresses stopped until the run ended on 5 of them, and on 1 of 21 in a second run.

**Cause.** The merge's DELETE overtook the response to the rekey. The device ignored it, and then installed the narrow child, whose more specific policy stayed on an SA that the gateway had deleted.

**Fix.** After a widening, `complete_merge` skips a narrower child whose rekey the device has not finished. The device's DELETE of the predecessor confirms that child, and `delete_covered_children` then deletes it.
So `has_widened_prefix` stays set if any child awaits confirmation. With the fix, the old addresses resumed on all 20 tunnels, in both of two runs.

**Cost.** The old addresses stop until the device finishes its rekey, so the overloaded, emulated device lost them for up to 11 s, against up to 10 s on the tunnels that recovered before.
strongSwan also keeps the predecessor's policy for 5 s more: a tester who dropped responses for 6 s measured 14 to 17 s, and for 26 s about 52 s.
After such a crossing `has_widened_prefix` stays set. If the device later narrows an added prefix, the remainder is requested every 20 to 60 s instead of once, with an event for each refusal and no loss.

**Open.** An independent model tester of the fix found two more cases. Release 0.3.0 loses the old addresses in both, and no fix has been applied to either.

| Case | Cause | Test in `PolicyEnforcementTest` |
|---|---|---|
| The response that creates an additional child is lost, and the device keeps the deleted child | Only a rekey's successor is skipped. Another child may stay unconfirmed without limit, or count as confirmed at once | `KnownIssueWideningDeletesAnAdditionalChildBeforeThePeerHasIt` |
| The device's DELETE of the predecessor is lost. The narrow child stays, and the next rekey lost 2 and 405 pings at 100 a second | A side effect of the fix: `resolve_overlaps` has made the skipped child's rekey due, and `delete_covered_children` ignores a child that is newer than the wider one. The fix to try: postpone that rekey | `KnownIssueChildWhoseDeletionIsDeferredIsRekeyedAndStays` |

The fix stays despite that side effect, because the fault that it removes stopped the old addresses for the rest of each run.

A lead, with no test: if the gateway's request arrives while the response to a Libreswan's rekey is lost, that Libreswan sent no further request for 190 s, as with 0.3.0. No ping was lost.

**Tests.** In `PolicyEnforcementTest`: `MergeDeletesARekeyedChildOnlyOnceThePeerHasIt` and `WiderChildReplacesARekeyedChildOnlyOnceThePeerHasIt`.
