#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Counts the assignments and placements that name each owner.
//
// A shard names a new owner only in a transaction that requires it to be active. The count of an
// owner that the state shows as failed therefore includes every placement that will ever name it.
class OwnerReferences {
 public:
  // state must outlive this object.
  explicit OwnerReferences(const ClusterState& state);
  OwnerReferences(const OwnerReferences&) = delete;
  OwnerReferences& operator=(const OwnerReferences&) = delete;

  [[nodiscard]] bool is_referenced(const OwnerId& owner) const { return counts_.contains(owner); }

 private:
  template <typename Record>
  [[nodiscard]] Subscription track_table(const Table<TunnelIndex, Record>& table);
  void count_references(const proto::AssignmentRecord& assignment, int delta);
  void count_references(const proto::PlacementRecord& placement, int delta);
  void count_reference(const proto::WorkerId& worker, int delta);

  absl::flat_hash_map<OwnerId, int> counts_;
  Subscription assignment_subscription_;
  Subscription placement_subscription_;
};

}  // namespace ipsecgw
