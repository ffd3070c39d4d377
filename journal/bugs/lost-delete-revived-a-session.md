# One lost DELETE made an evicted laptop end the user's newest session

**Found by** an independent model tester of clients.

**Symptom.** With `max_sessions` 1, a second laptop signed in while the first one's link was down for 2 s. Three minutes later the first signed in by itself, which ended the second's session.

**Cause.** The DELETE was sent once. The laptop then took the gateway for dead, and its profile reconnects after an outage.

**Fix.** The controller repeats the datagram eight times within 128 s. Keeping the session until the answer was rejected, because its address would stay leased, and a sign-in may be waiting for it.

**Cost.** Eight datagrams for each session that the gateway ends, also if the first arrived.

That left a laptop without a DELETE if it was away for longer or returned at another address, if that controller died, or if another request to it was unanswered when the session ended.

**Second fix.** The controller gives the session's last datagrams to every controller, whose `EndedSessionTable` sends them to the source of any request with that IKE SA's SPIs. A returning laptop's liveness check is such a request.
It cannot be authenticated, so each IKE SA gets at most 16 answers from a controller. An unanswered request is sent again, followed by the DELETE with the next message ID. Each table holds 16 MiB, about 50,000 sessions.

**Open.** A strongSwan that stays awake without a link gives up its IKE SA after about 100 s, and sends no further request to answer, as an independent model tester of the fix showed. A controller that has restarted since has no such datagram, and after an unanswered IKE rekey the DELETE names the replaced IKE SA. The laptop then signs in again. The gateway cannot tell that sign-in from one that its user wants. Revoking the user prevents it.
Storing the datagrams would need another table with its own expiry, backup and restore, and was not built.

**Tests.** In `RemoteSignInTest`: `DeleteOfAnEndedSessionIsRepeated`, `LaptopThatReturnsLaterGetsTheDelete`, `LaptopAtANewAddressGetsTheDelete`, `DeleteOfAnEndedSessionFollowsItsUnansweredRequest`,
`EndedSessionAnswersALimitedNumberOfRequests`, and `KnownIssueRestartedControllerHasNoDeleteForAReturningLaptop` for the open case.
