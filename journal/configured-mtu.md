# The underlay's MTU is configured, and silent paths are measured

## Problem

Release 0.4.0 learned the MTU toward a VTEP from ICMP errors and from its own failed sends. Five faults followed from that:

| Fault | Cause |
|---|---|
| A VTEP could join the fragments of two tenants | Outer fragments were the fallback for a packet that could be neither fragmented nor refused |
| One forged ICMP error lowered the MTU for all tenants of a VTEP | ICMP is not authenticated, and the relay's kernel accepts it at any address |
| Large packets to a VTEP were lost for good | The underlay dropped ICMP |
| The first TCP connection had too large an MSS | Nothing was learned yet |
| Large packets to a device were lost for good | The path dropped ICMP, and a tunnel had no `mtu` by default |

## Decision

`underlay_mtu` is a setting, of at least 1,350, so an IPv6 packet of 1,280 bytes fits in either address family. Only the worker enforces it, before it adds
the VXLAN header. The relay's socket uses `IP_PMTUDISC_PROBE`, and the direct path uses only the interface's MTU, so neither a route nor ICMP has any effect.
That socket option [failed before](bugs/forged-icmp-lowers-vtep-mtu.md) because routes were the configuration. The second ICMP socket, the reports about VTEPs, and the
fragmentation and ICMP errors in the front end and in the Ethernet output are gone.

A packet above the underlay's MTU whose sender cannot be told is dropped and counted. Its only alternative is outer fragments.

A new tunnel has an `mtu` of 1,400, which is 1,484 bytes with AES-GCM in UDP over IPv6. Stored tunnels keep their value, so nothing is converted.

| Option for the default | Result |
|---|---|
| In both directions, as every `mtu` was | It refuses inbound packets of 1,401 to 1,450 bytes that have already crossed the path and fit the underlay. A device whose own MTU is 1,438 sends those |
| A stored "default" that differs from an explicit 1,400 | It was written first. The API would show both as 1,400, and an export would turn one into the other |
| Only a value below 1,400 limits inbound packets | Chosen. Such a value may have been set for the tenant's network |

## Finding a wrong value

`tunnel diagnose` sends probes with DF in about ten sizes, and fails if the largest is lost while a smaller one is answered. The largest goes first and twice, so neither
a rate limit at the receiver nor one lost packet looks like a small path. Each probe has its size in a field that the reply repeats, because any front end may receive that reply.

| Option | Why |
|---|---|
| VTEP: the existing ARP and IPv6 probes, with Ethernet padding | Chosen. They take the tenant's own path, and need no privilege |
| Device: an IKE request of major version 15 | Chosen. The device refuses it without any state |
| Device: a padded INFORMATIONAL request | IKE has a window of one, and a retransmission must be identical. A probe that is too large would end the IKE SA |
| Device: a ping inside the tunnel | The gateway knows no host of the office that answers |
| Probing every tunnel periodically, and adapting | It is periodic work for every tunnel, and ten log lines on every device each time |

## Tests

`tests/test_path_mtu.py` on both data paths, with strongSwan and a kernel VTEP for the probes, and `VtepMtuTest`.
