# Keeping flows open

A device sends NAT keepalives only if it is behind a NAT. The gateway forces encapsulation by claiming that it is behind one itself,
and sent none. A firewall with a UDP timeout of 30 s thus forgot an idle tunnel, which stayed `up` and received nothing.

| Option | Verdict |
|---|---|
| Liveness checks every 15 s | Two store writes each: 8,000 a second at 60,000 tunnels. |
| Tell the device that it is behind a NAT too | Does nothing for raw ESP or existing SAs, and Windows behind a NAT refuses the gateway's rekeys. |
| Keepalives from controllers | They do not know which tunnels are idle, and tunnels must work without them. |
| Keepalives from the tunnel's worker | Chosen. It already scans each tunnel once a second. 60,000 idle tunnels cost 6,000 one-byte datagrams a second. |

Raw ESP is two flows. IKE gets the same one-byte datagram, also on port 500, and ESP a dummy packet, which takes a sequence number
through the ledger like any other. The link record marks port 500 with a flag, because a front end of release 0.2.0 would drop the rest
of a segment after a new record type.

Linux counts each dummy packet in `XfrmInStateProtoError`, so ESP gets none until it has been idle for 5 s.

A firewall that has never seen the device's raw ESP, or that refreshes a flow only for outgoing packets, cannot be held open from outside.
