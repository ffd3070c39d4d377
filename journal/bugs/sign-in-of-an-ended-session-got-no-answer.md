# A sign-in whose session had just ended got no answer

**Found by** an independent model tester of clients.

**Symptom.** Two laptops of a user with `max_sessions` 1 signed in at once. In 12 of 15 rounds one got no response to its last IKE_AUTH request, and ignored the DELETE that it received instead.
After 168 s it signed in again, which ended the session of the laptop that had worked since.

**Cause.** The second sign-in ended the first one's session. If the shard had accepted the handshake, it dropped the response, which was waiting for the store or the node. Otherwise the sign-in found no session and stayed silent.

**Fix.** A held IKE_AUTH response now leaves before the DELETE, and is repeated and kept with it. A sign-in whose new session has ended before the handover is refused, once the mirror is known to be current.

A sign-in that joins an existing session, or whose admission has timed out, is not refused in this way. Its session may merely have timed out, and a client does not retry after a refusal.

The first version missed that a new session can time out too. After controllers had paused for 46 s or more, a laptop got a response and a DELETE and stayed down in 4 of 6 rounds, as an independent model tester of the fix showed.
Neither answer is now sent for a session that is over 30 s old.

**Open.** The scheduler reclaims a session without an IKE SA after 45 s, although a sign-in can last 165 s. After a pause of the store, that deletion can commit just after the shard's delayed write, so the laptop connects and gets a DELETE.
That happened in 2 of 6 rounds before this fix too. With the fix, another independent model tester saw the same symptom for one of 20 laptops in 2 of 12 pauses of every controller for 46 s. No fix was built. The one to try: a timeout above 165 s, which holds an abandoned sign-in's address and quota for longer
(`RemoteAccessTest.KnownIssueReclaimsASessionWhoseSignInIsStillRetransmitted`).

Also open: the age test covers nearly every session that reauthenticates. Another independent model tester ended 16 such sessions while their responses were held, and all 16 laptops got no answer and had new sessions 180 s later.
No fix was built. The one to try: apply the test only to a session that has never had a stored IKE SA (`RemoteSignInTest.KnownIssueReauthenticationOfAnEndedSessionGetsNoResponse`).

**Tests.** In `RemoteSignInTest`: `HeldResponsePrecedesTheDeleteOfASessionThatEndsBeforeItsInstallation` and `SignInIsRefusedIfItsSessionEndsBeforeTheHandover`,
and for old sessions `HeldResponseIsDroppedIfTheSessionMayHaveTimedOut`. No test shows the refusal of an old session, which needs a paused controller.
