#pragma once

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Finds what the cluster has lost although it still serves every tunnel.
class RedundancyReporter {
 public:
  // Both arguments must outlive this object.
  RedundancyReporter(const ClusterState& state,
                     std::reference_wrapper<const std::size_t> configured_controller_count);

  // Returns one sentence for each loss.
  [[nodiscard]] std::vector<std::string> list_losses(std::size_t live_controller_count) const;

 private:
  const ClusterState& state_;
  const std::size_t& configured_controller_count_;
  absl::flat_hash_map<OwnerId, std::size_t> tunnel_counts_;  // By fallback, which may be zero.
  Subscription subscription_;
};

}  // namespace ipsecgw
