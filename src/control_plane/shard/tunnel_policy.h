// The IKE policy that a tunnel's configuration stands for.
#pragma once

#include "control_plane/ike/policy.h"
#include "control_plane/shard/tunnel_context.h"

namespace ipsecgw {

// Leaves out the identities and the credentials, which only a handshake needs.
[[nodiscard]] ike::Policy create_ike_policy(const TunnelContext& context);

// As create_ike_policy(), with the identities and the credentials.
[[nodiscard]] Expected<ike::Policy> create_handshake_policy(const TunnelContext& context);

}  // namespace ipsecgw
