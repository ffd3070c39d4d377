# `xdp_steering` lost every packet if the internal interface lacked XDP

**Found by** a model's review of the documented limits of release 0.3.0.

**How it showed.** In a local cluster with `xdp_steering`, a tunnel connected and carried nothing. The probes use sockets, so they passed.

**Cause.** The XDP program redirected to any Ethernet interface. The kernel drops such a frame after the program has returned, unless the driver can transmit it.

**Fix.** The thread that resolves neighbors also reads the interface's XDP features, and again every 10 to 20 s. Without `NETDEV_XDP_ACT_NDO_XMIT`, the XDP program passes the packet on, and the tc program steers it.

**Test.** `test_xdp_steering_works_without_xdp_on_the_internal_interface`.
