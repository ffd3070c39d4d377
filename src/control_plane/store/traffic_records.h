#pragma once

#include <algorithm>

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// The key of a tunnel's TrafficRecord is its index divided by this.
inline constexpr TunnelIndex traffic_chunk_size = 1024;

// Returns zeros if nothing is stored for tunnel. The result is valid until the next update.
[[nodiscard]] inline const proto::TunnelTraffic& get_traffic_totals(
    const ClusterState& state, const proto::TunnelRecord& tunnel) {
  if (const auto* record = state.traffic.find_record(tunnel.index() / traffic_chunk_size)) {
    const auto totals = std::partition_point(
        record->tunnels().begin(), record->tunnels().end(),
        [&](const proto::TunnelTraffic& other) { return other.tunnel_index() < tunnel.index(); });
    if (totals != record->tunnels().end() && totals->tunnel_index() == tunnel.index() &&
        totals->tunnel_uid() == tunnel.uid()) {
      return *totals;
    }
  }
  return proto::TunnelTraffic::default_instance();
}

}  // namespace ipsecgw
