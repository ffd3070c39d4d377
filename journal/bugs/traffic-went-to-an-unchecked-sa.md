# Lost IKE requests sent a live device's traffic to a dead device's SA

**Found by** an independent model tester of [the fix for two devices](dead-device-never-checked.md), before its release.

**Symptom.** A tunnel with a `route_priority` still had the IKE SA of a dead device. Three transmissions of a rekey to its replacement were lost, and 4 s of packets reached neither that nor the backup tunnel.

**Cause.** The dead device got no packets, so nothing had checked it, and it counted as answering.

**Fix.** When the IKE SA that carries the traffic stops answering, the others count as unconfirmed until they answer a new check.

**Cost.** The tunnel's routes are withdrawn for that exchange before a live older device takes over.

**Test.** `TwoDevicesTest.PacketsDoNotGoToAnOlderDeviceThatWasNotChecked`.
