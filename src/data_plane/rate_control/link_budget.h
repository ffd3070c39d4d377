// The rate of commitments that the network interfaces of a process carry.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "data_plane/packet_io/routing/link_topology.h"
#include "shared/capacity/capacity_override.h"

namespace ipsecgw {

// How many times a process receives and sends a tunnel's committed rate on one network.
struct NetworkLoad {
  std::vector<std::string> interface_names;  // Any one of them may carry all of it.
  std::size_t receive_count = 0;
  std::size_t transmit_count = 0;
};

// Returns how many times the busier direction of an interface carries a tunnel's committed rate,
// for the interfaces of loads and for those below them.
[[nodiscard]] std::map<std::string, std::size_t> count_traversals(
    const LinkTopology& topology, const std::vector<NetworkLoad>& loads);

// Returns CostModel.link_bits_per_second. It can wait seconds for the RTNL lock.
[[nodiscard]] double read_link_budget(const std::vector<NetworkLoad>& loads,
                                      const LinkSettings& settings);

}  // namespace ipsecgw
