# The gateway answered a laptop at a new NAT port, but kept sending to the old one

**Found by** an independent model tester of the promises.

**Symptom.** An idle laptop's NAT port changed before its first liveness check. It stayed unreachable while its session showed `up`.

**Cause.** With MOBIKE, only UPDATE_SA_ADDRESSES or ESP started a path check, and strongSwan sent neither.

**Fix.** A liveness check from a new port starts a path check. One from another address may be the device's test of a spare path, so the gateway first checks the current
address, and follows only if that does not answer. A request with COOKIE2 is such a test, and changes nothing.

**Tests.** In `PathCheckTest`: `MobikeLivenessCheckFromANewPortMovesThePath`, `MobikeLivenessCheckFromANewAddressMovesOnlyADeadPath`.
