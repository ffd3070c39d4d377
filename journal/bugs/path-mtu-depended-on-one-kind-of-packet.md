# The path MTU was found only by large outbound packets with DF

**Found by** three independent tests with strongSwan on paths that send no ICMP errors.

| Trigger | Effect |
|---|---|
| The office uploads over TCP on a path of 1,300 bytes | 0 bytes arrive, also after each move. The node sees only the SYN and acknowledgements |
| Large packets have no DF | They never arrive |
| 4 s of congestion drop the larger probes | The limit falls to 514 bytes. No packet is then large enough to start another round, so it stays there |

**Cause.** A round of probes started only after a sent packet that had DF and over 548 bytes of ESP.

**Fix.** Any large sent packet starts a round, and so does a TCP SYN in either direction. A lowered limit is probed again without any traffic.
Probing at the SYN does not save that connection, which keeps its MSS. So until a worker has a result for the path, it clamps the MSS to fit 1,280 bytes. That also covers moves and failovers.

An independent test broke the first version twice: it kept the result when the device came back from another address, and it took a round during an outage of the link for a device that answers no probe.
A result now belongs to one address, and a round without a reply counts only if the device's packets arrived throughout it.

| Option | Why not |
|---|---|
| Probe each tunnel when it connects | The first connection still precedes the result, and tunnels with only small packets would be probed for nothing |
| Hold the SYN until the round ends | It delays the first connection on every healthy path, by 2 s if the device answers no probe |

**Cost.** A connection that opens in a tunnel's first second or two of TCP traffic on a worker has an MSS of about 1,180 instead of 1,360. More tunnels send their two probes in 10 minutes.

**Still open.** The probed limit does not move with the tunnel, so other large packets are lost for up to 2 s after a move (`KnownIssueProbedLimitMovesWithItsTunnel`).

**Tests.** `PathMtuProberTest`.
