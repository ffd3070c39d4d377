# Silent devices delayed the reconnection of their neighbors

**Found by** an independent test.

**Symptom.** After a restore that discarded SAs, 150 devices of one /24 were silent. The 15 others there needed up to 55 s.

**Cause.** Each /24 gets one unprompted handshake message a second from each controller, because a tenant can name any `peer_address`. Reconnections shared that limit.

**Fix.** A reconnection goes to an address that has completed a handshake, which no tenant can choose. Such an address has the same rate for itself, with a burst of one.

**Tried first.** With the usual burst of eight, the 15 tunnels of one strongSwan [exceeded its limit of half-open SAs](ml-kem-offer-blocked-by-half-open-sas.md), and needed up to 19 s. With one, they needed up to 7 s.

**Rejected.** Serving first attempts before retransmissions. The first attempts alone would take 55 s.

**Cost.** A /24 can get one message a second from each controller for each of its addresses that had an SA. Devices behind one NAT address still share a limit.

**Tests.** `TunnelReconnectionTest.SilentDevicesDelayNoOtherAddressOfTheirNetwork` and `TunnelsOfOneDeviceStartTheirHandshakesInTurn`.
