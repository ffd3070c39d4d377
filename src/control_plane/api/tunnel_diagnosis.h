#pragma once

#include "control_plane/api/resource_type.h"

namespace ipsecgw {

// Checks each leg of a tunnel's path, from its device to the routers of its network.
[[nodiscard]] ResourceAction make_diagnose_action(const std::string& example_name);

}  // namespace ipsecgw
