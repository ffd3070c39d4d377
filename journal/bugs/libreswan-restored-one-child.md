# Libreswan reconnected with only one pair of prefixes

**Found by** an independent model tester of clients.

**Symptom.** After `reauth_lifetime`, the network reached one of an office's three prefixes, and the tunnel showed `up`.

**Cause.** Libreswan revives only the connection that owned the IKE SA. The others wait for a packet from the office.

**Fix.** The session stores the selectors of child SAs that end with their IKE SA. After 5 s on the next IKE SA, the gateway requests those that the device has not restored, once.
Each child that the device creates restarts the 5 s. Without that, both ends restored 90 children at once and reached the limit, as an independent model tester of the fix showed.
The request has the former children's PFS group, because that tester's Libreswan answered another with INVALID_SYNTAX, which ends the IKE SA.

**Cost.** Those prefixes are unreachable for the 5 s. A device that creates child SAs on demand gets its former ones back unasked.

**Test.** `PolicyEnforcementTest.RequestsTheChildrenThatThePeersNextHandshakeDoesNotRestore`, `RequestsNoFormerChildWhileThePeerStillCreatesThem`, `RequestsAFormerChildWithItsGroupAtOnce`.
