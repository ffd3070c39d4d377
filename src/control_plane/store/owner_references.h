#pragma once

#include <absl/container/flat_hash_map.h>

#include "proto/placement.pb.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// Counts the assignments and placements that name each owner.
class OwnerReferences {
 public:
  [[nodiscard]] bool is_referenced(const OwnerId& owner) const { return counts_.contains(owner); }

  // delta is 1 for a record that is added, and -1 for one that is removed.
  void count_references(const proto::AssignmentRecord& assignment, int delta);
  void count_references(const proto::PlacementRecord& placement, int delta);

 private:
  void count_reference(const proto::WorkerId& worker, int delta);

  absl::flat_hash_map<OwnerId, int> counts_;
};

}  // namespace ipsecgw
