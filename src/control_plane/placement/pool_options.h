// The operator's settings for placement and pool size (docs/capacity.md).
#pragma once

#include <cstdint>

#include "shared/common/time.h"

namespace ipsecgw {

class FieldReader;

enum class PlacementBasis {
  load,
  // Ignores measured load, so a tunnel moves only in a drain or on request. It is off because hot
  // workers then stay hot and new nodes stay empty. Turn it on if every peak_rate equals its
  // commitment, or if tunnels must stay where they are put. See journal/placement-under-load.md.
  commitments,
};

struct PoolOptions {
  PlacementBasis placement = PlacementBasis::load;
  double target_utilization = 0.85;
  Duration evaluation_interval = 500ms;

  // The autoscaler runs the nodes "node-1" to "node-<max_node_count>". Zero disables it.
  std::uint32_t max_node_count = 0;
  std::uint32_t min_node_count = 4;  // An owner and three witnesses.
  Duration scale_in_delay = 10min;
  Duration start_timeout = 10min;
  Duration forecast_horizon = 5min;  // Zero disables the forecast.
  // It also runs this many front ends, "frontend-<first_frontend_number>" and the next ones.
  std::uint32_t max_frontend_count = 0;
  std::uint32_t min_frontend_count = 2;
  std::uint32_t first_frontend_number = 1001;  // Above that of any node's machine.
  // Above 1, a running worker accepts this multiple of its capacity in commitments, and stopped
  // machines back the excess. That saves nodes while most commitments are idle. It is off because
  // committed traffic is lost if demand rises faster than machines start. Turn it on only if
  // commitments are sold as statistical. See journal/overcommit.md.
  double overcommit_ratio = 1;
  // Tunnel indexes are random, with at least this many bits. Front ends have an array with an
  // element for each index, and the store has a TrafficRecord for each 1,024.
  std::uint32_t tunnel_index_bits = 17;
  // The nodes in the largest failure domain, running or not. A stopped node has no record.
  std::uint32_t failure_domain_size = 1;

  bool operator==(const PoolOptions&) const = default;

  // A worker above the hot utilization loses tunnels until it is at the target, and no move fills
  // one beyond the fill limit. The gap between those two is what prevents oscillation.
  [[nodiscard]] double get_hot_utilization() const { return (target_utilization + 1) / 2; }
  [[nodiscard]] double get_fill_limit() const { return (3 * target_utilization + 1) / 4; }
};

// Returns options with each field that reader has replaced. Leaves other fields unread.
[[nodiscard]] PoolOptions read_pool_options(FieldReader& reader, PoolOptions options);

}  // namespace ipsecgw
