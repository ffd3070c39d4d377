#pragma once

#include "control_plane/api/resource_type.h"

namespace ipsecgw {

[[nodiscard]] ResourceType make_tunnel_type();

// For any type whose records are TunnelRecords. example_name is as in ResourceType.
[[nodiscard]] ResourceAction make_move_action(const std::string& example_name);
[[nodiscard]] ResourceAction make_events_action(const std::string& example_name);

}  // namespace ipsecgw
