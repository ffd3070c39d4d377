// What the tunnel of a remote user takes from its endpoint.
#pragma once

#include <functional>

#include "control_plane/ike/session.h"
#include "control_plane/shard/tunnel_records.h"

namespace ipsecgw {

// Returns the routes to which the endpoint confines the tunnel. Empty if it is not a remote user's,
// or may reach its whole network.
[[nodiscard]] std::vector<IpPrefix> list_split_routes(const TunnelRecords& records);

// Whether session is old enough for the SessionReaper to have ended it for its unfinished sign-in.
// Its client must then get no final answer, after which it would not sign in again.
[[nodiscard]] bool may_have_timed_out(const proto::RemoteSession& session, WallTime wall_time);

// Returns the step that answers the last request of the sign-in in message, with the lease.
[[nodiscard]] Expected<std::function<ike::Effects(ike::Session&, const ike::StepContext&)>>
create_sign_in_step(const TunnelRecords& records, const proto::ShardMessage& message,
                    ike::HalfOpenSa half_open_sa);

}  // namespace ipsecgw
