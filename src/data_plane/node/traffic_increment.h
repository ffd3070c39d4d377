// What a worker has counted for one tunnel since it last passed the counts to the node's agent.
#pragma once

#include <utility>
#include <vector>

#include "shared/common/identifiers.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

struct ForwardedCount {
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;  // Of inner IP packets.

  void count_packet(std::size_t size) {
    ++packets;
    bytes += size;
  }
};

struct TunnelDropCounts {
  std::vector<std::pair<DropReason, std::uint64_t>> entries;

  void count_drop(DropReason reason, std::uint64_t packet_count) {
    for (auto& [entry_reason, entry_count] : entries) {
      if (entry_reason != reason) continue;
      entry_count += packet_count;
      return;
    }
    if (packet_count > 0) entries.emplace_back(reason, packet_count);
  }
};

struct TunnelTraffic {
  ForwardedCount inbound;
  ForwardedCount outbound;
  TunnelDropCounts drops;
};

struct TrafficIncrement {
  TunnelIndex tunnel_index = 0;
  std::uint64_t tunnel_uid = 0;
  ForwardedCount inbound;
  ForwardedCount outbound;
  TunnelDropCounts drops;
};

struct TrafficBatch {
  std::vector<TrafficIncrement> increments;
  bool has_departure = false;  // A tunnel has left the worker, so the node may be stopped soon.
};

}  // namespace ipsecgw
