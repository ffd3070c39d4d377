// What the tunnel of a remote user takes from its endpoint.
#pragma once

#include <functional>

#include "control_plane/ike/session.h"
#include "control_plane/shard/tunnel_records.h"

namespace ipsecgw {

// For this long, the gateway repeats the DELETE of an ended session that its client does not
// answer.
inline constexpr Duration session_closing_timeout = 15min;

// Returns the routes to which the endpoint confines the tunnel. Empty if it is not a remote user's,
// or may reach its whole network.
[[nodiscard]] std::vector<IpPrefix> list_split_routes(const TunnelRecords& records);

// Returns the step that answers the last request of the sign-in in message, with the lease.
[[nodiscard]] Expected<std::function<ike::Effects(ike::Session&, const ike::StepContext&)>>
create_sign_in_step(const TunnelRecords& records, const proto::ShardMessage& message,
                    ike::HalfOpenSa half_open_sa);

}  // namespace ipsecgw
