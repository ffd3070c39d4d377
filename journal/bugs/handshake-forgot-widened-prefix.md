# A new handshake ended the requests for a widened prefix

**Found by** an independent model tester of clients.

**Symptom.** A /24 became a /23, and a device that only responds restarted with its old file. After it had loaded the new one, the gateway requested nothing, and the new half stayed unreachable.

**Cause.** The [requests for the rest](widened-prefix-not-requested.md) started only after an answer that added nothing to the other children. A new IKE SA has none.

**Fix.** The session stores that a prefix was widened, also if that happened without an IKE SA, and then requests the rest after every narrowed answer.
Doing so for all tunnels was rejected: each device that narrows on purpose would get a request a minute.
The rest is requested beside the ordinary requests for other pairs. A first version split those too, which gave them the first child's protocol, as an independent model tester of the fix showed.

**Cost.** One flag in the stored session, which release 0.3.0 ignores.

**Test.** `PolicyEnforcementTest.RepeatsTheRequestForAWidenedPrefixAfterANewHandshake`, `WidenedPrefixStaysWholeInTheRequestsForOtherPairs`.
