#include "control_plane/shard/placement_index.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

OwnerId get_target_owner(const Stored<proto::PlacementRecord>& placement) {
  return to_owner_id(placement.record.worker().owner());
}

}  // namespace

PlacementIndex::PlacementIndex(const ClusterState& state) {
  const auto index_tunnel = [this](TunnelIndex key, const auto* /*previous*/, const auto* current) {
    absl::btree_set<TunnelIndex>& tunnels = tunnels_by_shard_.at(get_shard_index(key));
    if (current != nullptr) {
      tunnels.insert(key);
    } else {
      tunnels.erase(key);
    }
  };
  const auto index_placement = [this](TunnelIndex key, const auto* previous, const auto* current) {
    if (previous != nullptr) tunnels_by_owner_.remove_entry(get_target_owner(*previous), key);
    if (current != nullptr) tunnels_by_owner_.add_entry(get_target_owner(*current), key);
  };
  subscriptions_ = {state.tunnels.watch_entries(index_tunnel),
                    state.placements.watch_entries(index_placement)};
}

std::vector<TunnelIndex> PlacementIndex::list_owner_tunnels(const OwnerId& owner) const {
  return tunnels_by_owner_.list_values(owner);
}

}  // namespace ipsecgw
