// What every reader of a UserRecord or an endpoint must interpret alike.
#pragma once

#include "proto/remote_access.pb.h"
#include "shared/common/address.h"
#include "shared/common/time.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

// The Error::field of the refusals of an OpenSessionRequest that have an event of their own.
inline constexpr std::string_view address_pools_field = "address_pools";
inline constexpr std::string_view max_sessions_field = "max_sessions";
inline constexpr std::string_view groups_field = "groups";
inline constexpr std::string_view is_revoked_field = "is_revoked";

inline constexpr std::uint32_t default_max_sessions = 4;
// A revocation and the ends of all the user's sessions fit in one transaction.
inline constexpr std::uint32_t max_sessions_limit = 32;
inline constexpr Duration default_radius_timeout = 90s;
inline constexpr Duration max_radius_timeout = 120s;  // strongSwan gives up after 165 s.

using UserGroups = google::protobuf::RepeatedPtrField<std::string>;

// Returns text in lower case.
[[nodiscard]] Expected<std::string> parse_group_name(std::string_view text);
// Returns text in lower case, and without a Windows domain and the realm of endpoint's gateway_id.
[[nodiscard]] std::string normalize_user_name(const proto::RemoteEndpointRecord& endpoint,
                                              std::string_view text);

// Returns the routes to which endpoint confines a member of groups. Empty means the whole network.
[[nodiscard]] std::vector<IpPrefix> list_user_routes(const proto::RemoteEndpointRecord& endpoint,
                                                     const UserGroups& groups);
// Fails if endpoint requires a group, and has routes for none of groups.
[[nodiscard]] Expected<void> check_group_access(const proto::RemoteEndpointRecord& endpoint,
                                                const UserGroups& groups);

// Fails unless user may have a session on endpoint, which belongs to the same tenant.
[[nodiscard]] Expected<void> check_user_access(const proto::UserRecord& user,
                                               const proto::RemoteEndpointRecord& endpoint);

// Returns a tunnel with the settings that endpoint gives to session.
[[nodiscard]] proto::TunnelRecord make_session_tunnel(const proto::RemoteEndpointRecord& endpoint,
                                                      const proto::RemoteSession& session);
// Returns session with the settings that endpoint gives to a new session.
[[nodiscard]] proto::TunnelRecord apply_tunnel_template(
    const proto::TunnelRecord& session, const proto::RemoteEndpointRecord& endpoint);

// The MasterKey context of user.encrypted_password_hash.
[[nodiscard]] std::string get_password_context(const proto::UserRecord& user);
// The same for endpoint.encrypted_radius_secret.
[[nodiscard]] std::string get_radius_secret_context(const proto::RemoteEndpointRecord& endpoint);
[[nodiscard]] Expected<SecretBytes> decrypt_radius_secret(
    const MasterKey& master_key, const proto::RemoteEndpointRecord& endpoint);
[[nodiscard]] Duration get_radius_timeout(const proto::RemoteEndpointRecord& endpoint);

[[nodiscard]] inline bool is_open_radius_session(const proto::TunnelRecord& tunnel) {
  return tunnel.remote_session().uses_radius() && !tunnel.is_deleted();
}

}  // namespace ipsecgw
