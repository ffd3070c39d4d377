# A NAT's new port for one device redirected the other

**Found by** an independent model tester of the fixes to IKE sessions, before their release.

## How it showed

Two devices of one tunnel were behind one NAT, which gave the older one a new port. The newer one lost about 85% of its packets.

## Cause

The node's report of a new source did not name its SA, so the newest child's IKE SA followed it.

## Fix

The report names the SA.

## Tests

`TwoDevicesTest.NewPortOfTheOlderDeviceMovesOnlyItsIkeSa`.
