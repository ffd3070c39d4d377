# BGP delivered no routes on a path with a small MTU

**Found by** an independent test of clients.

**How it showed.** On a path of 1,280 bytes, or with a tunnel `mtu` of 1,000, a device learned none of 250 routes, and its hold timer ended each session.

**Cause.** A controller sends packets of up to 1,240 bytes. The node dropped each that exceeded the tunnel's MTU, and no ICMP error reaches a controller.

**Fix.** The node divides such a segment, as it does one from a TCP aggregate, and the parts keep the hop limit of 255. Lowering the MSS of the device's SYN would not follow a path that shrinks during a session.

**Cost.** None for segments that fit.

**Tests.** `BgpTunnelTest.SegmentAboveTheMtuIsDividedAndKeepsItsHopLimit`.
