#pragma once

#include <map>
#include <set>

#include "data_plane/frontend/direct/steering_program_maps.h"
#include "data_plane/frontend/frontend_config.h"

namespace ipsecgw {

inline constexpr std::string_view loopback_interface_name = "lo";

// Returns the interfaces that config names for a side, or else the one that has the side's address.
[[nodiscard]] std::vector<std::string> list_side_interfaces(const EdgeConfig& config,
                                                            std::size_t side_index);

// Returns the name and index of each interface on which the steering program accepts the packets of
// one side. The loopback interface is always among them, because local senders use it.
[[nodiscard]] Expected<std::map<std::string, unsigned>> list_steering_interfaces(
    const EdgeConfig& config, std::size_t side_index);

// Describes the endpoints and those interfaces for a program. Returns the names of all interfaces.
[[nodiscard]] Expected<std::set<std::string>> write_steering_sides(
    const EdgeConfig& config, std::span<SteeringSide, edge_side_count> sides);

}  // namespace ipsecgw
