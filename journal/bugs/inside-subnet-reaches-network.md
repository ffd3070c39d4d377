# An inside subnet reached the network

**Found by** an independent model tester of clients and devices, in release 0.3.0.

**How it showed.** A tunnel had the remote prefix 0.0.0.0/0 and the inside address 169.254.10.1/30. Datagrams passed both ways between 169.254.10.2 and a cloud host.

**Cause.** The node exempted a source whose longest remote prefix was the tunnel's own, and did not check packets to the subnet at all. The manual has no such exception.

**Fix.** In both directions, an address of the subnet reaches only the gateway's inside address. A route-based device may send its "packet too big" from that subnet,
so such an error gets the quoted destination as its source, provided that the selectors contain it. Outbound packets test one more flag.

**Test.** `PacketPathLimitsTest.InsideSubnetWithinARemotePrefixReachesOnlyTheInsideAddress`.
