# Admission on bonds, VLANs and slower outside links

## Problem

Admission asked the kernel about an interface by name. In a QEMU guest with Linux 6.1 and 10 Gbit/s virtio cards:

| Interface | Speed | `ETHTOOL_GCHANNELS` |
|---|---|---|
| Bond of two cards, `balance-xor` | 20 Gbit/s | Not supported |
| Each VLAN on it | 20 Gbit/s | Not supported |
| Bond of a 10 and a 1 Gbit/s card, `active-backup` | 10 Gbit/s | Not supported |
| Bridge of a VLAN | 10 Gbit/s | Not supported |

So a direct front end on a bond or a VLAN counted one core, and three VLANs of one port counted that port three times. Three more errors were of the same kind:
a direct node ignored its outside interfaces, a front end read only the first interface of each side, and it counted one direction of a tunnel on its internal interface, which carries both.

## Decision

`LinkTopology` reads `RTM_GETLINK` and follows parents and masters. Each role states how often it receives and sends a committed rate on each network,
and every interface below is charged the larger of its two totals. Reading sysfs was rejected because it shows the mount's network namespace, not the thread's.

| Below the interface | Speed | Receive queues |
|---|---|---|
| A bond that spreads flows | The bond's, which is the sum | The sum |
| Any other bond, or a bridge | The slowest member's | The fewest |

AF_XDP frames have no `skb->protocol`, so a bond hashes only their MAC addresses and uses one member. Nodes therefore send through a packet socket on a bond.

A card that removes VLAN tags does so before XDP, which then takes frames of every VLAN for its own. Reading the tag from the driver needs a program that is bound to one device, and few drivers provide it.
So `xdp_steering` refuses to start on such a card. Turning the feature off without asking would change the machine for its other users.

## Tests

The build machine's kernel has neither bonds nor VLANs. `LinkTopologyTest` and `InterfaceCostTest` use the guest's recorded netlink messages, and the other tests use macvlan interfaces on a veth pair.
Run once inside the guest, the code counted both members' queues for the spreading bond and its VLANs, found the 1 Gbit/s backup, charged the bond twice for two VLANs, and refused AF_XDP on the bonds.
No physical card was available, so the warning about a hash without ports has not been seen to fire.
