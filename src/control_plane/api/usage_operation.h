#pragma once

#include "control_plane/api/operation.h"

namespace ipsecgw {

// GET /v1/usage: usage records by hour, tenant and tunnel.
[[nodiscard]] ApiOperation make_usage_operation();

}  // namespace ipsecgw
