# An added controller heard no nodes

**Found by** an independent model tester of the operator's tools.

**How it showed.** During the documented addition of a controller, before the nodes had restarted, the new one reported every node as unresponsive. As the scheduler, it did not fail over a killed node in 30 s, or it evicted a healthy one.

**Cause.** A member connects only to the controllers that its role file listed when it started. Any other controller hears it over a relayed path, but requested one only to members that it sent something, and as the scheduler to front ends.

**Fix.** Every controller requests a path to every stored node and front end that it does not hear.

**What remains.** A node that starts with a role file that lacks the scheduler has no record yet, and cannot join. The procedure distributes the files first.

**Test.** `ControllerIsolationTest.ControllerToWhichNoMemberConnectsHearsThemAndEvictsADeadOne`.
