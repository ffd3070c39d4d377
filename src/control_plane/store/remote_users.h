// What every reader of a UserRecord or an endpoint must interpret alike.
#pragma once

#include "proto/remote_access.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

// The Error::field of the refusals of an OpenSessionRequest that have an event of their own.
inline constexpr std::string_view address_pools_field = "address_pools";
inline constexpr std::string_view max_sessions_field = "max_sessions";

// Fails unless user may have a session on endpoint, which belongs to the same tenant.
[[nodiscard]] Expected<void> check_user_access(const proto::UserRecord& user,
                                               const proto::RemoteEndpointRecord& endpoint);

// Returns session with the settings that endpoint gives to a new session.
[[nodiscard]] proto::TunnelRecord apply_tunnel_template(
    const proto::TunnelRecord& session, const proto::RemoteEndpointRecord& endpoint);

// The MasterKey context of user.encrypted_password_hash.
[[nodiscard]] std::string get_password_context(const proto::UserRecord& user);

}  // namespace ipsecgw
