#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "control_plane/store/cluster_state.h"
#include "shared/common/metrics.h"

namespace ipsecgw {

// Counts the tunnels and laptops that have a child SA, so that a scrape visits no tunnel.
class ConnectionMeter {
 public:
  // state must outlive this object.
  explicit ConnectionMeter(const ClusterState& state);

  [[nodiscard]] Metric make_metric(absl::FunctionRef<bool(ShardIndex)> is_counted) const;

 private:
  struct Counts {
    std::int32_t site_count = 0;
    std::int32_t laptop_count = 0;
  };

  void update_tunnel(TunnelIndex index);

  const ClusterState& state_;
  std::array<Counts, shard_count> counts_;
  absl::flat_hash_map<TunnelIndex, std::int32_t*> counters_;  // Into counts_, if it is connected.
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
