# A reauthentication just after a NAT rebinding changes a laptop's addresses

**Found by** an independent model tester of clients. **Open.**

**Symptom.** A NAT forgot its mappings, and the laptop then reauthenticated with make-before-break. It got a new session with other
addresses in 12 of 12 runs without a packet in between, in 6 of 6 within 0.3 s of the first packet, and in 0 of 6 from 1 s on.

**Cause.** `UserDirectory::find_device_session` recognizes a laptop by its user, its requested address, and the stored address and
port of its session. IKEv2 links a reauthentication to its predecessor in no other way.

| Option, neither built | Why not |
|---|---|
| Ignore the port | A user's second laptop behind the same NAT, which asks for the address that it once had, would take the first one's session. `ReauthenticationJoinsTheSessionOnlyFromItsDevice` forbids that |
| Send a liveness check of the old IKE SA to the new port, and join the session if it is answered | It would be exact, but needs a new exchange between the sign-in and the session's shard, and delays a real second laptop by a timeout |

**Test.** `RemoteSignInTest.KnownIssueReauthenticationAfterNatRebindingOpensAnotherSession`.
