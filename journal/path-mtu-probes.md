# Nodes probe the path MTU

## Problem

A path that is too small and drops ICMP lost large packets while the tunnel was `up`. Only `tunnel diagnose` [measured it](configured-mtu.md).

## Options

| Option | Verdict |
|---|---|
| A controller diagnoses each tunnel periodically, and stores the result | Two messages to each front end of the group for each tunnel, and store writes. It does not know where large packets flow |
| The node probes, and front ends tell all workers, as for ICMP errors | 400,000 tunnels would cause 1,300 reports a second for every worker |
| The node probes, and the front end sends the reply to the tunnel's worker (chosen) | The probe needs no key. Its SPI has the tunnel's index, the size, and a nonce of 24 bits |
| Clear the outer DF | [It failed](bugs/path-without-icmp.md) |

## Design

The packet path sets one flag for a packet with DF above 576 bytes. The status scan then sends two probes as large as the tunnel's largest packet.
If neither is answered by the next scan, it sends up to twelve in descending size. The largest that is answered limits the tunnel as an ICMP error would.

A working path costs two probes in 10 minutes: by calculation, 1,333 a second and 16 Mbit/s if all of 400,000 tunnels carry large packets.
A lower limit needs the loss of four probes in two scans. It is measured again after 2, 8, 32, 128 and 512 s, so random loss lowers it only briefly.
A round without any reply changes nothing, and has the same backoff. A limit does not expire, so no packet is lost between rounds.

The first build failed on the relay over IPv4. The front end sent the two equal probes as one GSO message, and they crossed a link that was too small for them.
With `IP_PMTUDISC_WANT`, the kernel sets DF only if the whole message fits the MTU. Batches of ESP lacked DF for the same reason. The relay now sends with `IP_PMTUDISC_DO`, and repeats with `WANT` only what that refuses.

## Limits

- Large packets are lost for up to 2 s after the first, and again after a move, because the result stays on the worker.
- A path that shrinks is found at the next round, within 10 minutes.
- RFC 7296 only recommends the reply. A device that sends none gives the gateway the same input for every path.
  A padded request on the IKE SA must be answered, but one that is too large blocks that SA for good.

## Tests

`PathMtuProberTest`, and `tests/test_path_mtu.py` on both data paths with Scapy and strongSwan.
