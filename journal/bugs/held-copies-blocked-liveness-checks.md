# Copies of a held request blocked liveness checks in a store outage

**Found by** an independent model tester of the promises, before the release of its cause.

**Symptom.** Without a quorum, a device that had changed its port 31 times got no more answers to its liveness checks.

**Cause.** A datagram that waits for the store was held once for each path, and each copy counted toward the session's backlog of 32.

**Fix.** It is held once, with its latest four paths.

**Test.** `TunnelSessionTest.CopiesOfAHeldDatagramDoNotBlockLivenessChecks`.
