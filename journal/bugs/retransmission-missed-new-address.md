# Retransmissions missed a device's new address

**Found by** one failure of `test_laptop_keeps_session_and_lease` on a busy host.

**How it showed.** A laptop changed its address when the gateway's IKE rekey was due. For the remaining 30 s, it got no request and no traffic, and its own rekeys got TEMPORARY_FAILURE.

**Cause.** While an address is unverified, a request goes to the old one and then to the new one. `TunnelSession` holds datagrams until their state is stored, and dropped
any whose payload it already held. So only the old address got them.

**Fix.** A datagram is a duplicate only if its path is equal too.

**Test.** `RemoteSignInTest.EveryRetransmissionReachesANewAddress`. Before the fix, the test with strongSwan failed 2 of 30 further runs.
