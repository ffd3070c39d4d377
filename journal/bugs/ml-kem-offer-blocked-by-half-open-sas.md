# The offer of only ML-KEM blocked a device with many tunnels for 30 s

**Found by** an independent test of [reconnections](silent-devices-delayed-reconnections.md), which still failed after their fix.

**Symptom.** The gateway initiated 15 tunnels to one strongSwan without ML-KEM. Eight needed 34 to 41 s.

**Cause.** The gateway keeps a classical IKE_SA_INIT half-open while it offers only ML-KEM. strongSwan ignores a source that has five half-open SAs, so five such handshakes blocked each other. After 7 s each started yet another IKE_SA_INIT, which was ignored too.

**Fix.** An unanswered offer continues the exchange that the device has answered, as a refused one does. The slowest tunnel then needed 19 s.

**Cost.** None.

**Test.** `KemOffersTest.PeerAtItsLimitOfHalfOpenSasConnectsWithTheFirstOffer`.
