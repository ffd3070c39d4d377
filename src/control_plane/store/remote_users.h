// What every reader of a UserRecord must interpret alike.
#pragma once

#include "proto/remote_access.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Fails unless user may have a session on endpoint, which belongs to the same tenant.
[[nodiscard]] Expected<void> check_user_access(const proto::UserRecord& user,
                                               const proto::RemoteEndpointRecord& endpoint);

// The MasterKey context of user.encrypted_password_hash.
[[nodiscard]] std::string get_password_context(const proto::UserRecord& user);

}  // namespace ipsecgw
