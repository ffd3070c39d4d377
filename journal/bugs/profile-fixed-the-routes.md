# A laptop's profile fixed the endpoint's routes

**Found by** an independent model tester of clients.

**Symptom.** A route that was added to an endpoint stayed unreachable at every later sign-in with the generated strongSwan profile.

**Cause.** The profile proposed the routes and address families of the time of its generation, and the gateway can only narrow a proposal.

**Fix.** It proposes all addresses of both families. The Windows script must still list the routes, because that client takes none from the selectors.

**Test.** `test_profile_gets_a_route_that_is_added_later`.
