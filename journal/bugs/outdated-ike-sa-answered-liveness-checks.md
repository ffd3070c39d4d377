# An IKE SA that the device had left behind answered its liveness checks

**Found by** an independent test of partitions.

**How it showed.** After a recovery from an old record, the device ignored the gateway's requests, so the tunnel got no child SA. Its own liveness checks were answered, so it did not reconnect.

**Cause.** Message IDs are counted for each direction, and the gateway accepts any later ID from the device.

**Fix.** Once the request of a recovery has been unanswered for 7 s, a liveness check gets that request instead of a response. Closing the SA at that time was rejected, because the device may only have been unreachable.

**Cost.** A device that was unreachable has to repeat its liveness check once.

**Tests.** `PeerThatIsAheadOfTheRecoveredRecordGetsNoLivenessResponse` and `UnansweredIkeSaResumesAtThePeersLivenessCheck` in `SessionCommitterTest`.
