// The OpenAPI 3.0 document, derived from get_api_operations().
#pragma once

#include "control_plane/api/operation.h"

namespace ipsecgw {

[[nodiscard]] nlohmann::json make_openapi_document();

// Returns the operation that serves the document.
[[nodiscard]] ApiOperation make_openapi_operation();

}  // namespace ipsecgw
