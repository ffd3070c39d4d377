# An IKE rekey sent a tunnel's packets to its other device

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

Two devices had IKE SAs on one tunnel. After the older one rekeyed its IKE SA, all 1,862 outbound packets went to its address with the newer one's SPI.

## Cause

Every child got the path of the newest IKE SA, while the newest child sends.

## Fix

Each child has the path of its own IKE SA. The tunnel's `peer_endpoint` is that of the newest child that sends.

## Tests

`TwoDevicesTest.EachChildKeepsItsDeviceAfterARekeyOfTheOlderIkeSa`.
