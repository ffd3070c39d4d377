// The actions that show routes.
#pragma once

#include "control_plane/api/resource_type.h"

namespace ipsecgw {

[[nodiscard]] ResourceAction make_tunnel_routes_action();
[[nodiscard]] ResourceAction make_network_routes_action();

}  // namespace ipsecgw
