#include "control_plane/store/owner_references.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

void OwnerReferences::count_references(const proto::AssignmentRecord& assignment, int delta) {
  count_reference(assignment.worker(), delta);
  count_reference(assignment.fallback(), delta);
}

void OwnerReferences::count_references(const proto::PlacementRecord& placement, int delta) {
  count_reference(placement.worker(), delta);
  count_reference(placement.standby(), delta);
  for (const proto::Predecessor& predecessor : placement.predecessors()) {
    count_reference(predecessor.worker(), delta);
  }
}

void OwnerReferences::count_reference(const proto::WorkerId& worker, int delta) {
  const OwnerId owner = to_owner_id(worker.owner());
  int& count = counts_[owner];
  count += delta;
  if (count == 0) counts_.erase(owner);
}

}  // namespace ipsecgw
