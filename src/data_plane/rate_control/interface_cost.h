// Keeps a calibrated capacity within the speed of the network interfaces.
#pragma once

#include <span>
#include <string>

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

// Returns each interface whose speed the kernel reports. interface_names has one element per
// traversal. A name is empty if the interface is unknown. It can wait seconds for the RTNL lock.
[[nodiscard]] std::vector<InterfaceUse> read_interface_uses(
    std::span<const std::string> interface_names);

// Applies the cost of each element of uses, with thread_count in place of its own.
[[nodiscard]] proto::CostModel apply_interface_speeds(proto::CostModel model,
                                                      std::span<const InterfaceUse> uses,
                                                      std::size_t thread_count);

}  // namespace ipsecgw
