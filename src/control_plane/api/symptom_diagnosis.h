// The legs of a diagnosis that read what the gateway has recorded about a tunnel.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control_plane/api/diagnosis_finding.h"
#include "control_plane/store/cluster_state.h"
#include "shared/common/time.h"

namespace ipsecgw {

[[nodiscard]] Finding check_selectors(const ClusterState& state, TunnelIndex index);

// Whether totals have grown in the last few seconds that they cover. tunnel_count is the cluster's.
[[nodiscard]] bool has_current_traffic(const proto::TunnelTraffic& totals, std::size_t tunnel_count,
                                       WallTime wall_time);

// Returns the last of events, unless it is the device's refusal of a request with which the gateway
// followed its own refusal. That one names what the device has asked for. events is not empty.
[[nodiscard]] const nlohmann::json& select_failure_cause(const nlohmann::json& events);

// events are those of list_tunnel_events().
[[nodiscard]] Finding check_recent_events(const nlohmann::json& events, WallTime wall_time);

// Only drops that have not ended count. tunnel_count is the cluster's.
// has_unrouted_packets: no tunnel was found for a recent packet of the network.
[[nodiscard]] Finding check_recent_drops(const proto::TunnelTraffic& totals,
                                         std::size_t tunnel_count, bool has_unrouted_packets,
                                         WallTime wall_time);

}  // namespace ipsecgw
