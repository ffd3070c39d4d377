// The failover rule, which shards and the scheduler must apply alike.
#pragma once

#include <optional>

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Returns the first of these whose owner is active: assignment.worker, placement.worker, the
// predecessors and the standby of placement, and assignment.fallback. placement may be null.
[[nodiscard]] std::optional<WorkerId> select_target_worker(
    const ClusterState& state, const proto::AssignmentRecord& assignment,
    const proto::PlacementRecord* placement);

}  // namespace ipsecgw
