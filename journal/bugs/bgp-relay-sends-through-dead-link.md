# With BGP, relay nodes kept sending through a front end's dead link

**Found by** an independent model tester of faults.

**How it showed.** With `addressing: bgp` on the relay, one front end's outside cable was pulled. 4 of 12 tunnels lost one direction for the whole fault, and stayed `up`.

**Cause.** BFD takes only the input away from the machine. Its probes of the outside links go to the group's addresses, which it holds itself, and input on its other side counted as health.
So it kept answering the nodes' probes. The tests of such faults used only the direct path, whose nodes check their own routers.

**Fix.** `cluster generate` writes the BGP routers into the front end's file. While a side reaches none of them on its link, the front end is a standby, and nodes select another egress.
It reads the kernel's neighbor entries, so a lost carrier shows at once, and a silent router within the 2 s that the example's `sysctl.conf` sets. If every front end is a standby, nodes use all of them.

Judging each side by its own input was rejected: one-way traffic would make healthy front ends standbys, and overload the others.

**Cost.** Existing files need `cluster generate` again. An IKE request of the gateway can still take the dead link, and each retransmission selects a front end at random.

**Test.** `test_relay_nodes_avoid_a_frontend_without_a_router`.
