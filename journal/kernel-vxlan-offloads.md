# Tenant hosts behind a kernel VXLAN device

## Problem

A Linux VTEP leaves checksums and segmentation to its network card. If it reaches the gateway over
veth, there is no card, and the front end's UDP socket receives the unfinished packets. Observed on
kernel 7.3, with a VXLAN device and a veth pair at their default settings:

| The tenant sends | The socket receives |
|---|---|
| One UDP packet | An inner checksum field that holds only the pseudo-header's sum. |
| 4 MiB of TCP | 185 datagrams in place of 3,000, with no indication of the segment size. |
| 3,000 bytes with `UDP_SEGMENT` 500, and the socket has `UDP_GRO` | **One** VXLAN datagram of 3,050 bytes, with a GRO segment size of 500. |
| The same, without `UDP_GRO` | Six correct VXLAN datagrams. |

## Checksums and TCP

Requiring `ethtool -K ... tx off` on such a VTEP would work, but when it is forgotten, ping passes and
TCP hangs. So the front end finishes the work. It compares the checksum field with the pseudo-header's
sum, which needs only the headers (1% of `steering_benchmark`), and only on a match does it sum the
payload or segment TCP. A corrupted packet keeps its wrong checksum.

The sender's MSS is lost, so segments are 1,400-byte packets. A peer whose MSS is smaller receives
larger segments than it asked for, and if a link behind it has a smaller MTU, such a VTEP needs
`ethtool -K DEVICE tso off`.

## GRO

The first design had `UDP_GRO` on every socket. The third row shows why it cannot be the default here:
the reported size is that of the *inner* segments, so splitting the message would read bytes that the
tenant chose as a VXLAN header, with any VNI that shares the VTEP. That breaks P6.

Checking the first segment's inner IP length would tell the two cases apart for packets that a kernel
built, but a bridged virtual machine writes that length itself. So GRO is off on the VXLAN socket, and
the kernel splits both kinds correctly. `vxlan_gro: true` turns it on where every VTEP is behind a
physical card. It can help only bulk traffic from tenants, by saving one receive per packet.
That setting was later [removed](bugs/vxlan-gro-reads-tenant-payload.md).
