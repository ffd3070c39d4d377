#pragma once

#include "data_plane/packet_io/routing/link_topology.h"

namespace ipsecgw {

// Returns these interfaces, which the kernel that runs the tests may be unable to create:
//
//   bond0.10, bond0.20  VLANs on bond0, which spreads flows over eth0 and eth1
//   bond1               an active-backup bond of eth2 and eth3
//   eth4.10, eth4.20    VLANs on eth4
//   br0                 a bridge of eth4.20 and veth0
[[nodiscard]] LinkTopology load_recorded_links();

}  // namespace ipsecgw
