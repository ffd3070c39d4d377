# A step of the clock ended the wrong session

**Found by** an independent model tester, as a lead from reading.

**How it showed.** After a controller's clock went back, a sign-in above `max_sessions` ended a newer session instead of the oldest.

**Cause.** A user's sessions are ordered by their start, which the signing-in controller takes from its wall clock.

**Fix.** The scheduler makes each start later than that of the user's newest session.

**Test.** `RemoteAccessTest.SessionThatStartedFirstIsOldestDespiteAStepOfTheClock`.
