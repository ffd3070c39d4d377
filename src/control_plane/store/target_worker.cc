#include "control_plane/store/target_worker.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

std::optional<WorkerId> select_target_worker(const ClusterState& state,
                                             const proto::AssignmentRecord& assignment,
                                             const proto::PlacementRecord* placement) {
  const auto is_active = [&](const proto::WorkerId& worker) {
    return state.is_owner_active(to_owner_id(worker.owner()));
  };
  if (is_active(assignment.worker())) return to_worker_id(assignment.worker());
  if (placement != nullptr) {
    if (is_active(placement->worker())) return to_worker_id(placement->worker());
    for (const proto::Predecessor& predecessor : placement->predecessors()) {
      if (is_active(predecessor.worker())) return to_worker_id(predecessor.worker());
    }
    if (is_active(placement->standby())) return to_worker_id(placement->standby());
  }
  if (is_active(assignment.fallback())) return to_worker_id(assignment.fallback());
  return std::nullopt;
}

}  // namespace ipsecgw
