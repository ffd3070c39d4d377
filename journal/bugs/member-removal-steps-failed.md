# Two steps for removing and adding members failed as printed

**Found by** an independent model tester of the operator's tools.

**How it showed.** `cluster forget` directly after a front end's exit failed with "no lost node or front end". A removed node that was added again stayed drained.

**Cause.** A member is lost only after its eviction. A drain is stored by name, so that it outlasts the restarts of a maintenance.

**Fix.** The command repeats its request for up to 4 minutes while the member is still listed. Nothing tells a node that is added again from one that returns from
maintenance, so the manual's step has `node undrain`.

**Cost.** Forgetting a member that still runs fails only after 4 minutes. A first limit of 15 s was too short for a `failure_timeout` of 10 s.

**Test.** `test_frontend_is_forgotten_directly_after_its_stop`.
