# One lost DELETE made an evicted laptop end the user's newest session

**Found by** an independent model tester of clients.

**Symptom.** With `max_sessions` 1, a second laptop signed in while the first one's link was down for 2 s. Three minutes later the first signed in by itself, which ended the second's session.

**Cause.** The DELETE was sent once. The laptop then took the gateway for dead, and its profile reconnects after an outage.

**Fix.** The controller repeats the datagram eight times within 128 s. Keeping the session until the answer was rejected, because its address would stay leased, and a sign-in may be waiting for it.

**Cost.** Eight datagrams for each session that the gateway ends, also if the first arrived.

**Open.** A laptop gets no DELETE if it is away for longer or returns at another address, if that controller dies, or if another request to it was unanswered when the session ended. It then signs in again.
The gateway has no keys left with which to tell it more, and cannot tell that sign-in from one that its user wants. Revoking the user prevents it.

**Tests.** `RemoteSignInTest.DeleteOfAnEndedSessionIsRepeated`, and `KnownIssueLaptopThatReturnsLaterGetsNoDelete` and `KnownIssueLaptopAtANewAddressGetsNoDelete` for the open cases.
