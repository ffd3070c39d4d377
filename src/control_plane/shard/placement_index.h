// Secondary indexes of the mirror, so that no event makes the shards scan every tunnel.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <vector>

#include "control_plane/shard/secondary_index.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Covers every shard, running here or not, so that a takeover builds nothing.
class PlacementIndex {
 public:
  explicit PlacementIndex(const ClusterState& state);

  [[nodiscard]] const absl::btree_set<TunnelIndex>& get_shard_tunnels(
      ShardIndex shard_index) const {
    return tunnels_by_shard_.at(shard_index);
  }
  // Returns the tunnels whose placement has a worker of owner as its target.
  [[nodiscard]] std::vector<TunnelIndex> list_owner_tunnels(const OwnerId& owner) const;

 private:
  std::array<absl::btree_set<TunnelIndex>, shard_count> tunnels_by_shard_;
  SecondaryIndex<OwnerId, TunnelIndex> tunnels_by_owner_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
