# Crossed child rekeys stopped a Libreswan tunnel

**Found by** an independent model tester of clients.

**Symptom.** In half of the collisions, no packet passed for at least 3 minutes, and the tunnel showed `up`.

**Cause.** Libreswan 4.10 discards its own rekey when it answers the gateway's, whatever the nonces. If the gateway's had the lowest nonce, the gateway deleted the only child SA that the device had.

**Fix.** The gateway's response to a colliding rekey has four zero bytes before its random nonce. By RFC 7296, section 2.8.1, the device's rekey is then the redundant one.

**Test.** `ChildCollisionTest.RekeyThatThePeerHasAnsweredSurvives`.
