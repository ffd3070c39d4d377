# A sign-in that replaced a session got no IPv4 address

**Found by** an independent model tester of clients. Release 0.3.0 has it too.

**Symptom.** An endpoint had a full IPv4 pool and an IPv6 pool. The laptop of a user with `max_sessions` 1 restarted. Its old session ended, and the new one had only an IPv6 address.

**Cause.** An address of any one family counted as enough, so the new session was created before the old one had freed its IPv4 address.

**Fix.** A family without a free address takes that of an ended session, or of one of the user that is disconnected or above `max_sessions`, and waits for its release.
An independent model tester showed two faults of a first version: it also ended a connected session whose address was requested, and did not wait for other users' ended sessions.

**Cost.** That sign-in takes as long as one in a full pool of a single family.

**Test.** `RemoteAccessTest.SessionGetsTheLastAddressOfOneFamilyFromTheSessionThatItReplaces`, `FullPoolOfOneFamilyEndsNoSessionBelowMaxSessions`, `SignInWaitsForTheLastAddressOfOneFamilyFromAnotherUser`.
