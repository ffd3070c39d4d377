# Large packets are lost on a path that drops ICMP

**Found by** a model's review of the documented limits of release 0.3.0.

**How it shows.** With no `mtu` on the tunnel, a packet with DF above the path MTU to the device is lost, and its sender gets no error.

**Cause.** The only signal is the ICMP error that the path drops. ESP has no acknowledgement and no probe that a peer must answer, so the gateway's input is the same whether the packet arrived or not.

**Fix.** Nodes [probe the path](../path-mtu-probes.md).

**Attempt.** A build that cleared the outer DF delivered the packet. It failed `test_packets_without_df_cross_a_path_without_icmp` on both data paths, because it breaks the promise to copy DF.
Routers then send no ICMP error at all, so every path that passes ICMP and drops fragments would lose these packets instead. It also does nothing for IPv6.

With ICMP, the one packet that a router reports is lost, as in any path MTU discovery. That can recur after a rekey and a move, and breaks no promise.

**Test.** `test_packet_with_df_is_not_lost_on_a_path_without_icmp`.
