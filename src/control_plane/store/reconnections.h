// A restore or repair that discards every SA records which tunnels were up, and where their devices
// were. See journal/reconnection-after-discarded-sas.md.
#pragma once

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Returns the write of the ReconnectionRecord that replaces session, or nullopt if it is down.
[[nodiscard]] std::optional<StoreWrite> plan_reconnection(TunnelIndex index,
                                                          const proto::SessionRecord& session);
// The same for a stored key and value, which need not be a session's.
[[nodiscard]] std::optional<StoreWrite> plan_reconnection(std::string_view key,
                                                          std::string_view value);

// Returns null unless the tunnel is a site-to-site one that waits to reconnect.
[[nodiscard]] const proto::ReconnectionRecord* find_reconnection(const ClusterState& state,
                                                                 TunnelIndex index);
[[nodiscard]] std::size_t count_reconnections(const ClusterState& state);

}  // namespace ipsecgw
