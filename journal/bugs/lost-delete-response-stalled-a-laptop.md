# One lost response stalled a laptop's reauthentication for 165 s

**Found by** an independent model tester of clients. Release 0.3.0 has it too.

**Symptom.** A laptop deleted its IKE SA to reauthenticate, and the response was lost. It retransmitted the DELETE for 165 s before it signed in again.

**Cause.** A session without an IKE SA is removed after 1 to 2 s, and the stored response with it. strongSwan retransmits after 4 s.

**Fix.** When the session is removed, the controller repeats that response, as it does [its own DELETE](lost-delete-revived-a-session.md).
Keeping the session for 30 s was rejected, because its address and quota would be unavailable to other users for that long.

**Cost.** Eight datagrams after each laptop's disconnection.

**Test.** `RemoteSignInTest.ResponseToTheClientsDeleteIsRepeatedAfterTheSessionsEnd`.
