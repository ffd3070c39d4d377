// The response to a change of some routes. It omits the routes, so that its size does not grow
// with them.
#pragma once

#include "control_plane/api/api_call.h"

namespace ipsecgw {

[[nodiscard]] bool returns_route_count(const ApiOperation& operation);

// If the network has since been deleted, the status is 204.
[[nodiscard]] Expected<void> send_route_count(ApiCall& call);

}  // namespace ipsecgw
