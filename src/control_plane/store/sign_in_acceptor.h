#pragma once

#include <functional>

#include "control_plane/store/store.h"
#include "proto/configuration.pb.h"
#include "proto/placement.pb.h"
#include "proto/session.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Creates the IKE SA of handshake for a remote user's tunnel that is not stored yet, and returns
// the write of its SessionRecord. It sends nothing. The store may get at most one result per
// handshake.
using SignInAcceptor =
    std::function<Expected<Transaction>(const proto::TunnelRecord&, const proto::AssignmentRecord&,
                                        const proto::ShardMessage& handshake)>;

}  // namespace ipsecgw
