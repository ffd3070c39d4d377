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

proto::TunnelRecord apply_tunnel_template(const proto::TunnelRecord& session,
                                          const proto::RemoteEndpointRecord& endpoint) {
  proto::TunnelRecord tunnel = endpoint.tunnel_template();
  tunnel.set_index(session.index());
  tunnel.set_uid(session.uid());
  tunnel.set_tenant(session.tenant());
  tunnel.set_name(session.name());
  tunnel.set_vni(session.vni());
  tunnel.set_gateway_id(session.gateway_id());
  *tunnel.mutable_remote_prefixes() = session.remote_prefixes();
  *tunnel.mutable_remote_session() = session.remote_session();
  return tunnel;
}

std::string get_password_context(const proto::UserRecord& user) {
  return fmt::format("password/{}/{}", user.tenant(), user.name());
}

}  // namespace ipsecgw
