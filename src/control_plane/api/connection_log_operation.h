#pragma once

#include "control_plane/api/operation.h"

namespace ipsecgw {

// GET /v1/tenants/{tenant}/log.
[[nodiscard]] ApiOperation make_connection_log_operation();

}  // namespace ipsecgw
