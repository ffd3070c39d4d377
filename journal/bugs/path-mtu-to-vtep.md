# The direct path lost packets above the path MTU to a VTEP

**Found by** an independent model tester of routing and isolation, in release 0.3.0.

**How it showed.** A hop toward the VTEP had a lower MTU than the node's link. Of 30 packets with DF, none arrived, and the office got no error. The relay delivered 29.

**Cause.** The router's errors go to a front end, whose kernel learns the path MTU for the relay. A direct node builds its own frames, and learned path MTUs only for peers.

**Fix.** A front end also reads the errors for its VXLAN address, and reports them to the workers with the SPI 0. A worker then fragments the VXLAN packet
at that MTU for 10 minutes, as the relay's kernel does. Errors to a separate public address cannot lower it on the direct path, but [can on the relay](forged-icmp-lowers-vtep-mtu.md). The packets that the router reports are lost on both paths.
A worker without such a report compares one more time value per packet.

Clearing DF was rejected, because IPv6 routers do not fragment, and every packet would need a checksum.

**Test.** `test_packet_above_the_path_mtu_to_a_vtep_is_delivered`, for both paths and both IP versions.
