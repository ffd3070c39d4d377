# Laptops stayed down after an outage of every node

**Found by** an independent model tester of clients, as a lead.

**Symptom.** With every node dead, 7 of 8 retrying laptops got AUTHENTICATION_FAILED, and did not return with the nodes.

**Cause.** The scheduler treated the outage as a shortage of capacity, and strongSwan does not retry after a refusal.

**Fix.** While the pool has no node, the scheduler leaves sign-ins undecided, as it does during a repair, and a retransmission completes them.

An independent model tester of that fix found two gaps:

| Gap | Fix |
|---|---|
| A sign-in was refused when the first node returned, if the commitments exceeded that node | A shortage of capacity stays undecided while an expected node is missing, for a minute after a node last left or joined |
| The handshake expired after 30 s, so the laptop connected only after 165 s | An authenticated sign-in that waits for the scheduler is kept for 165 s |

Completing a sign-in without a retransmission was rejected: if its laptop has given up, the new session could end the user's newest one.

**Cost.** Such a sign-in gets no answer and no event while it waits. strongSwan's retransmissions are up to 76 s apart.

**Tests.** In `RemoteAccessTest`: `SignInIsNotRefusedWhileEveryNodeIsDown`, `WaitingSignInIsNotRefusedWhenTheFirstNodeReturns`, `SignInIsRefusedOnceALostNodeHasStayedAwayForAMinute`.
`RemoteSignInTest.SignInThatWaitedOverThirtySecondsIsCompleted`.
