// Tokens of tenants and of operators. Both are in one table, where an operator's has no tenant.
#pragma once

#include "control_plane/api/resource_type.h"

namespace ipsecgw {

[[nodiscard]] ResourceType make_tenant_token_type();
[[nodiscard]] ResourceType make_operator_token_type();

}  // namespace ipsecgw
