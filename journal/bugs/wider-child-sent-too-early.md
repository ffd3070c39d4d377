# A reauthentication after an added route lost packets of the old routes

**Found by** an independent model tester of clients.

**Symptom.** A strongSwan with make-before-break reauthenticated after its network had got a route. A stream on the old route lost 1 to 7 packets, and 4 s of them if the last IKE_AUTH response was lost once.

**Cause.** A child that the device has requested waited for its confirmation only if one older child contained all its selectors. A wider one took all packets at once, before the device had the response.

**Fix.** It also waits if live children carry some of its packets. Meanwhile it comes last in the node's order, so it carries only the packets that no other child does.
Disabling it instead would leave an added prefix without a child until the device's next request, which may never come.

At first only that request ended the wait. A second device whose wider child carried traffic sent no liveness check, and so never got the first device's subnet, as an independent model tester of the fix showed. This wait now ends after 10 s.

**Tests.** In `PolicyEnforcementTest`: `WiderChildOfAPeerWithoutRequestsTakesAllPacketsAfterTenSeconds`, `WiderChildTakesNoPacketsOfAnOldOneUntilThePeerHasIt` and `WiderChildOfARestartedPeerTakesAllPacketsAfterASecond`.
