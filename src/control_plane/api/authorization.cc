#include "control_plane/api/authorization.h"

#include "control_plane/catalog/not_found_error.h"

namespace ipsecgw {

Expected<void> check_access(const Principal& principal, OperationAccess access,
                            const std::string& tenant) {
  if (!tenant.empty() && !principal.may_see_tenant(tenant)) {
    return make_not_found_error("tenant", tenant);
  }
  if (access == OperationAccess::operator_only && !principal.is_operator()) {
    return make_error(ErrorCode::permission_denied, "this operation needs an operator's token");
  }
  if (access == OperationAccess::tenant_secret && principal.is_read_only) {
    return make_error(ErrorCode::permission_denied,
                      "token '{}' is read-only, so it cannot read a secret", principal.token_name);
  }
  return {};
}

Expected<void> check_may_write(const Principal& principal) {
  if (!principal.is_read_only) return {};
  return make_error(ErrorCode::permission_denied, "token '{}' is read-only", principal.token_name);
}

Error redact_error(const Principal& principal, Error error) {
  if (principal.is_operator()) return error;
  if (error.code == ErrorCode::resource_exhausted) {
    return {error.code, "",
            "the service has no capacity for this commitment at present; retry later, or ask for "
            "a lower committed_rate or committed_packet_rate"};
  }
  if (error.code == ErrorCode::unavailable) {
    error.message = "the service did not confirm the change, which may still be applied";
  }
  return error;
}

}  // namespace ipsecgw
