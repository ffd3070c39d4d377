// What a principal may do and learn. docs/security.md gives the reasons.
#pragma once

#include "control_plane/api/access/principal.h"
#include "control_plane/api/operation.h"

namespace ipsecgw {

// tenant owns the resource, or is empty. For another tenant than the principal's, the error is that
// of a tenant that does not exist.
[[nodiscard]] Expected<void> check_access(const Principal& principal, OperationAccess access,
                                          const std::string& tenant);
[[nodiscard]] Expected<void> check_may_write(const Principal& principal);

// Removes what a refusal by the scheduler says about the pool, unless principal is an operator.
[[nodiscard]] Error redact_error(const Principal& principal, Error error);

}  // namespace ipsecgw
