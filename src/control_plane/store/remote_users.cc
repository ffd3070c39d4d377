#include "control_plane/store/remote_users.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "shared/common/nested_prefixes.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

// The endpoint's group_routes are sorted by group.
std::vector<IpPrefix> list_group_routes(const proto::RemoteEndpointRecord& endpoint,
                                        const UserGroups& groups) {
  std::vector<IpPrefix> routes;
  for (const std::string& group : groups) {
    for (auto route = absl::c_partition_point(
             endpoint.group_routes(), [&](const auto& other) { return other.group() < group; });
         route != endpoint.group_routes().end() && route->group() == group; ++route) {
      routes.push_back(to_ip_prefix(route->prefix()));
    }
  }
  return list_outermost_prefixes(std::move(routes));
}

}  // namespace

Expected<std::string> parse_group_name(std::string_view text) {
  constexpr std::size_t max_size = 253;
  const std::string_view name = trim_whitespace(text);
  if (name.empty() || name.size() > max_size || !absl::c_all_of(name, absl::ascii_isprint)) {
    return make_error(ErrorCode::invalid_argument,
                      "expected a group name of 1 to {} printable ASCII characters, got {}",
                      max_size, quote_text(text));
  }
  return absl::AsciiStrToLower(std::string(name));
}

std::string normalize_user_name(const proto::RemoteEndpointRecord& endpoint,
                                std::string_view text) {
  std::string name = absl::AsciiStrToLower(std::string(trim_whitespace(text)));
  if (const std::string realm = '@' + endpoint.gateway_id(); name.ends_with(realm)) {
    name.resize(name.size() - realm.size());
  }
  if (const std::size_t index = name.find('\\'); index != std::string::npos) {
    name.erase(0, index + 1);
  }
  return name;
}

std::vector<IpPrefix> list_user_routes(const proto::RemoteEndpointRecord& endpoint,
                                       const UserGroups& groups) {
  std::vector<IpPrefix> routes = list_group_routes(endpoint, groups);
  if (routes.empty())
    absl::c_transform(endpoint.routes(), std::back_inserter(routes), to_ip_prefix);
  return routes;
}

Expected<void> check_group_access(const proto::RemoteEndpointRecord& endpoint,
                                  const UserGroups& groups) {
  if (!endpoint.requires_group() || !list_group_routes(endpoint, groups).empty()) return {};
  return make_field_error(ErrorCode::failed_precondition, groups_field,
                          "requires_group is true, and group_routes has none of the user's groups "
                          "[{}]",
                          fmt::join(groups, ", "));
}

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

// The client may sign in again before its Session-Timeout, and the server then decides anew.
proto::TunnelRecord make_session_tunnel(const proto::RemoteEndpointRecord& endpoint,
                                        const proto::RemoteSession& session) {
  constexpr std::uint32_t max_timeout_seconds = 10 * 365 * 24 * 3600;  // Within a WallTime.
  proto::TunnelRecord tunnel = endpoint.tunnel_template();
  *tunnel.mutable_remote_session() = session;
  if (session.session_timeout_seconds() != 0) {
    tunnel.set_reauth_lifetime_seconds(
        std::min(session.session_timeout_seconds(), max_timeout_seconds));
  }
  return tunnel;
}

proto::TunnelRecord apply_tunnel_template(const proto::TunnelRecord& session,
                                          const proto::RemoteEndpointRecord& endpoint) {
  proto::TunnelRecord tunnel = make_session_tunnel(endpoint, session.remote_session());
  tunnel.set_index(session.index());
  tunnel.set_uid(session.uid());
  tunnel.set_tenant(session.tenant());
  tunnel.set_name(session.name());
  tunnel.set_vni(session.vni());
  tunnel.set_gateway_id(session.gateway_id());
  *tunnel.mutable_remote_prefixes() = session.remote_prefixes();
  return tunnel;
}

std::string get_radius_secret_context(const proto::RemoteEndpointRecord& endpoint) {
  return fmt::format("radius_secret/{}/{}", endpoint.tenant(), endpoint.name());
}

Expected<SecretBytes> decrypt_radius_secret(const MasterKey& master_key,
                                            const proto::RemoteEndpointRecord& endpoint) {
  return master_key.decrypt_secret(get_radius_secret_context(endpoint),
                                   endpoint.encrypted_radius_secret());
}

Duration get_radius_timeout(const proto::RemoteEndpointRecord& endpoint) {
  const Duration timeout = std::chrono::seconds(endpoint.radius_timeout_seconds());
  return timeout == 0s ? default_radius_timeout : timeout;
}

std::string get_password_context(const proto::UserRecord& user) {
  return fmt::format("password/{}/{}", user.tenant(), user.name());
}

}  // namespace ipsecgw
