# A sign-in whose session had just ended got no answer

**Found by** an independent model tester of clients.

**Symptom.** Two laptops of a user with `max_sessions` 1 signed in at once. In 12 of 15 rounds one got no response to its last IKE_AUTH request, and ignored the DELETE that it received instead.
After 168 s it signed in again, which ended the session of the laptop that had worked since.

**Cause.** The second sign-in ended the first one's session. If the shard had accepted the handshake, it dropped the response, which was waiting for the store or the node. Otherwise the sign-in found no session and stayed silent.

**Fix.** A held IKE_AUTH response now leaves before the DELETE, and is repeated and kept with it. A sign-in whose new session has ended before the handover is refused, once the mirror is known to be current.

A sign-in that joins an existing session, or whose admission has timed out, is not refused in this way. Its session may merely have timed out, and a client does not retry after a refusal.

**Tests.** In `RemoteSignInTest`: `HeldResponsePrecedesTheDeleteOfASessionThatEndsBeforeItsInstallation` and `SignInIsRefusedIfItsSessionEndsBeforeTheHandover`.
