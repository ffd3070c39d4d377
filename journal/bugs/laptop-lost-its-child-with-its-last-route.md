# A laptop stayed down after its endpoint's routes were replaced and restored

**Found by** an independent model tester of clients. Release 0.3.0 has it too.

**Symptom.** An endpoint's only route was replaced, and restored a second later. Every connected laptop kept its IKE SA and its address, but carried nothing until it was reconnected.

**Cause.** The gateway deletes a child SA that has no selector left. It requests no child from a laptop, and the laptop's profile does not reopen one.

**Fix.** A laptop's child stays, also through rekeys, as a partly narrowed one does. The node gets it without selectors, so the removed route still closes at once.
Ending the session was the alternative, but the profile does not reconnect after that either.

**Cost.** Such a session shows `up` while it carries nothing.

**Tests.** `PolicyEnforcementTest.KeepsAnExcludedChildThroughRekeysUntilItsPrefixReturns`, `test_laptop_recovers_when_its_only_route_returns`.
