#include "control_plane/membership/owner_references.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

template <typename Record>
Subscription OwnerReferences::track_table(const Table<TunnelIndex, Record>& table) {
  for (const auto& [index, entry] : table.get_entries()) count_references(entry.record, 1);
  return table.add_listener(
      [this](TunnelIndex /*index*/, const Stored<Record>* previous, const Stored<Record>* current) {
        if (current != nullptr) count_references(current->record, 1);
        if (previous != nullptr) count_references(previous->record, -1);
      });
}

OwnerReferences::OwnerReferences(const ClusterState& state)
    : assignment_subscription_(track_table(state.assignments)),
      placement_subscription_(track_table(state.placements)) {}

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
