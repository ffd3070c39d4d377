# The gateway's reauthentication kept only one child SA within a wide selector

**Found by** an independent model tester of clients.

**Symptom.** A device had one child for each of two routes within the selector 10.2.0.0/16. After the gateway reauthenticated, one route was unreachable, and the tunnel stayed `up`.

**Cause.** The device narrowed the new IKE SA's offer to its first child. The gateway took the selector as covered, and deleted the old IKE SA.

**Fix.** It first requests each child of the old IKE SA that lies within a narrowed selector and is not yet covered.

An independent model tester of that fix found two more ways to lose them:

| Case | Fix |
|---|---|
| No old IKE SA shows the children, as after `dpd_timeout` | After a narrowed answer, the gateway requests the remaining addresses, until the device refuses. That refusal is neither repeated nor reported |
| After crossed handshakes, the gateway's existing IKE SA counted as the replacement of the device's | The missing children are planned on it when the notice period starts |

Storing the selectors of lost children was rejected, because it would cover neither the first handshake nor a restore.

**Cost.** Up to four exchanges for each child that the device narrows. The device logs the refused ones. OpenIKED accepts them with its own selectors, and loses packets for one round trip until the gateway
deletes that child, as an independent model tester of the fix showed. So a reauthentication makes no such request (`ReauthenticationDoesNotRequestTheRestOfAWideSelector`).

A Libreswan whose PFS group is not its IKE SA's answers a request that matches its selectors with INVALID_SYNTAX, which ends the IKE SA. The gateway then makes no such request until the prefixes change
(`OptionalRequestThatEndedAnIkeSaIsNotMadeOnTheNext`). That also kept it from restoring any former child, so it now still requests one whose group it knows (`FormerChildWithAKnownGroupIsRequestedAfterInvalidSyntax`).

**Limit.** Without an old IKE SA, the gateway does not discover a child that differs from another only in its protocol or ports.

**Tests.** `test_gateway_creates_each_child_within_a_wide_selector`, and in `PolicyEnforcementTest`: `ReauthenticationRenewsEachChildWithinAWideSelector`,
`HandshakeAfterATimeoutRestoresEachChildOfAWideSelector`, `CrossedHandshakeGetsEachChildOfTheIkeSaThatItReplaces`, `RefusedRestOfAWideSelectorIsRequestedOnceAndReportsNoFailure`.
