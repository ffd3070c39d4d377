# A dead device was not checked while a second one sent requests

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

The newer of a tunnel's two devices died. After 70 s, against an expected 22 s, all outbound packets still went to it.

## Cause

Any request on any IKE SA postponed the tunnel's liveness check.

## Fix

A request counts only if no other IKE SA has a child that sends.

## Tests

`TwoDevicesTest.RequestOfTheOlderDeviceDoesNotProveTheNewerLive`.

## The same with ESP

**Found by** another independent model tester of devices and clients, after that fix.

**How it showed.** A tunnel with a `route_priority` had two devices. The newer was cut off while the older sent ESP. For 170 s nothing reached the older device or the backup tunnel.

**Cause.** The node kept one flag for received packets per tunnel, so no check started. After a failed check, the dead device's child would still have sent until `dpd_timeout`.

**Fix.** The flag is per SA, and a tunnel counts as answered only if every device that it sends to has sent on one of its SAs. A child whose IKE SA has not answered for 3 s
yields to one that covers its selectors and whose IKE SA answers. The tester's traffic now resumes after 6.5 s.

**Cost.** A tunnel that sends to one device and receives only from another is checked like a one-way tunnel. No stored format changes.

**Tests.** `PacketPathTest.OnlyPacketsOfTheDeviceThatIsSentToProveItLive`, `TwoDevicesTest.PacketsGoToTheOlderDeviceWhileTheNewerDoesNotAnswer`.
