# An answer on the old IKE SA hid a rekey that the record lacked

**Found by** `test_offices_return_after_rekeys_that_the_store_has_missed`, which failed once on a busy machine.

**How it showed.** After a recovery from an outdated record, a device answered two INFORMATIONAL requests on the IKE SA that it had rekeyed. Then it received the response to its DELETE of that SA. No handshake followed, so the tunnel stayed down.

**Cause.** A device answers on the old IKE SA until its DELETE is answered, and the gateway took such an answer as proof that the SA works. A unit test showed two ways:

- After the DELETE, the gateway sent another liveness check. If that overtook the response to the DELETE, its answer cancelled the handshake. This order matches the two requests in the device's log.
- A DELETE between the answer and the discarding or the rekey of the old child SAs counted as an ordinary one. This was the first guess, and its fix alone leaves the other way open.

**Fix.** Such a DELETE marks the IKE SA as expired in the record, and the gateway accepts no response on it afterwards. A child SA ends the recovery only if it has the current lineage, and its rekey is neither due nor refused. Treating every DELETE after a recovery as a missed rekey was rejected, because the gateway would connect to devices that disconnected on purpose.

**Cost.** A device that disconnects on purpose, with a gap in its message IDs, gets a handshake if it does so during such a rekey. The record has no new field, and so it lacks the refusal of a rekey: a second failover between that refusal and the retry still makes the DELETE an ordinary one.

**Tests.** `MissedRekeyTest` puts the DELETE at each step of the recovery, with and without a delayed response. `DeleteAfterTheChildIsVerifiedStartsNoHandshake` covers the ordinary DELETE.
