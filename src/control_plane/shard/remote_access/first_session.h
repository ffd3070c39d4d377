// Gives a remote user's tunnel its IKE SA before the scheduler stores either.
#pragma once

#include "control_plane/shard/tunnel_context.h"

namespace ipsecgw {

// See SignInAcceptor. The mirror must have the tunnel's network and endpoint. The response stays in
// the stored state, until the shard sends it in answer to a retransmission.
[[nodiscard]] Expected<Transaction> create_first_session_write(
    ShardServices& services, const proto::TunnelRecord& tunnel,
    const proto::AssignmentRecord& assignment, const proto::ShardMessage& handshake);

}  // namespace ipsecgw
