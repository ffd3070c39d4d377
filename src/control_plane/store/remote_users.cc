#include "control_plane/store/remote_users.h"

#include <absl/algorithm/container.h>

namespace ipsecgw {

Expected<void> check_user_access(const proto::UserRecord& user,
                                 const proto::RemoteEndpointRecord& endpoint) {
  if (user.is_revoked()) {
    return make_error(ErrorCode::failed_precondition, "user '{}' is revoked", user.name());
  }
  if (!absl::c_linear_search(user.networks(), endpoint.name())) {
    return make_error(ErrorCode::failed_precondition, "the networks of user '{}' lack '{}'",
                      user.name(), endpoint.name());
  }
  return {};
}

std::string get_password_context(const proto::UserRecord& user) {
  return fmt::format("password/{}/{}", user.tenant(), user.name());
}

}  // namespace ipsecgw
