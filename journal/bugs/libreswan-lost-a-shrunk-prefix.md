# Libreswan lost the rest of a shrunk prefix at the next rekey

**Found by** an independent model tester of clients.

**Symptom.** A remote prefix shrank from /24 to /25. The /25 worked until the next rekey.

**Cause.** The rekey narrowed the selector, which Libreswan refuses.

**Fix.** An office's rekey keeps each selector that a prefix still overlaps. Nodes get the narrowed one, as before.

**Cost.** The device keeps sending packets for the removed part, which the gateway drops. Libreswan needs its new file before its next handshake.

**Test.** `PolicyEnforcementTest.RekeyKeepsTheSelectorOfAShrunkPrefixWhichEspStillNarrows`.
