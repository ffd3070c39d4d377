#pragma once

#include <algorithm>

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// The key of a tunnel's TrafficRecord is its index divided by this.
inline constexpr TunnelIndex traffic_chunk_size = 1024;

// Returns null if the tunnel with this uid has no record.
[[nodiscard]] inline const proto::TunnelRecord* find_tunnel(const ClusterState& state,
                                                            TunnelIndex index, std::uint64_t uid) {
  const proto::TunnelRecord* tunnel = state.tunnels.find_record(index);
  return tunnel != nullptr && tunnel->uid() == uid ? tunnel : nullptr;
}

// Each returns zeros if nothing is stored. The result is valid until the next update.
[[nodiscard]] inline const proto::TunnelTraffic& get_traffic_totals(const ClusterState& state,
                                                                    TunnelIndex index,
                                                                    std::uint64_t uid) {
  if (const auto* record = state.traffic.find_record(index / traffic_chunk_size)) {
    const auto totals = std::partition_point(
        record->tunnels().begin(), record->tunnels().end(),
        [&](const proto::TunnelTraffic& other) { return other.tunnel_index() < index; });
    if (totals != record->tunnels().end() && totals->tunnel_index() == index &&
        totals->tunnel_uid() == uid) {
      return *totals;
    }
  }
  return proto::TunnelTraffic::default_instance();
}

[[nodiscard]] inline const proto::TunnelTraffic& get_traffic_totals(
    const ClusterState& state, const proto::TunnelRecord& tunnel) {
  return get_traffic_totals(state, tunnel.index(), tunnel.uid());
}

// It ranks tunnels by traffic even when no running process has measured their rates.
[[nodiscard]] inline std::uint64_t count_stored_packets(const ClusterState& state,
                                                        TunnelIndex index) {
  const proto::TunnelRecord* tunnel = state.tunnels.find_record(index);
  if (tunnel == nullptr) return 0;
  const proto::TunnelTraffic& totals = get_traffic_totals(state, *tunnel);
  return totals.inbound_packets() + totals.outbound_packets();
}

}  // namespace ipsecgw
