#pragma once

#include "control_plane/api/resource_type.h"

namespace ipsecgw {

[[nodiscard]] ResourceType make_network_type();

}  // namespace ipsecgw
