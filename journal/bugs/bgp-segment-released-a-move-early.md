# A BGP segment made a move release the old node before any front end had switched

**Found by** an independent test, which drained BGP tunnels while the front ends had no control connections.

**How it showed.** At the gateway's next BGP segment, the tunnel lost every packet until the repair. Tunnels without BGP kept forwarding on the old node.

**Cause.** The target of a move takes a waiting packet as the sign that a front end steers to it. A controller sends its segments to the target, which queued them like any other packet.

**Fix.** A packet says whether the gateway generated it, and only a front end's packet counts as that sign. The segments still wait for the activation.

**Test.** `PacketOfAControllerIsNoSignThatSteeringHasSwitched`.
