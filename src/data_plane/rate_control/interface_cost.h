// Keeps a calibrated capacity within the speed of the network interfaces.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "data_plane/packet_io/routing/link_topology.h"
#include "proto/capacity.pb.h"

namespace ipsecgw {

struct InterfaceUse {
  std::uint64_t bits_per_second = 0;  // The speed in each direction.
  // How many times one direction of the interface carries a tunnel's committed rate.
  std::size_t traversal_count = 1;
  std::size_t thread_count = 1;  // The packet threads that share the interface.
};

// Raises each cost per packet and per byte to at least the time on the thread's share of the
// interface, so that a utilization of 1 overloads neither the thread nor the interface.
[[nodiscard]] proto::CostModel apply_interface_cost(proto::CostModel model,
                                                    const InterfaceUse& use);

// How many times a process receives and sends a tunnel's committed rate on one network.
struct NetworkLoad {
  std::vector<std::string> interface_names;  // Any one of them may carry all of it.
  std::size_t receive_count = 0;
  std::size_t transmit_count = 0;
};

// Returns InterfaceUse.traversal_count of the interfaces of loads, and of those below them.
[[nodiscard]] std::map<std::string, std::size_t> count_traversals(
    const LinkTopology& topology, const std::vector<NetworkLoad>& loads);

// Returns those of count_traversals() whose speed the kernel reports. It can wait seconds for the
// RTNL lock.
[[nodiscard]] std::vector<InterfaceUse> read_interface_uses(const std::vector<NetworkLoad>& loads);

// Applies the cost of each element of uses, with thread_count in place of its own.
[[nodiscard]] proto::CostModel apply_interface_speeds(proto::CostModel model,
                                                      std::span<const InterfaceUse> uses,
                                                      std::size_t thread_count);

}  // namespace ipsecgw
