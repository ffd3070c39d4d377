#pragma once

#include <optional>

#include "control_plane/store/cluster_state.h"
#include "shared/common/event_loop.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

// Returns the worker of the last stored activation. placement may be null.
[[nodiscard]] inline std::optional<WorkerId> find_activated_worker(
    const proto::PlacementRecord* placement) {
  if (placement == nullptr) return std::nullopt;
  if (placement->is_active()) return to_worker_id(placement->worker());
  if (!placement->has_previous_worker()) return std::nullopt;
  return to_worker_id(placement->previous_worker());
}

// Returns an inactive placement on target that remembers the last activation of previous, which
// may be null. Every placement of a later epoch starts from it.
[[nodiscard]] inline proto::PlacementRecord create_next_placement(
    const proto::PlacementRecord* previous, const WorkerId& target, Epoch epoch) {
  proto::PlacementRecord placement;
  *placement.mutable_worker() = to_proto(target);
  placement.set_epoch(epoch);
  if (const std::optional<WorkerId> worker = find_activated_worker(previous)) {
    *placement.mutable_previous_worker() = to_proto(*worker);
    placement.set_is_failover(!previous->is_active() && previous->is_failover());
  }
  return placement;
}

// Sets is_active, and the fields that describe the finished transfer, unless they are set.
inline void activate_placement(proto::PlacementRecord& placement, const ClusterState& state,
                               WallTime current_time) {
  if (placement.is_active()) return;
  placement.set_is_active(true);
  placement.clear_predecessors();
  placement.set_activation_unix_milliseconds(current_time.time_since_epoch() / 1ms);
  if (placement.has_previous_worker() &&
      !state.is_owner_active(to_owner_id(placement.previous_worker().owner()))) {
    placement.set_is_failover(true);
  }
}

}  // namespace ipsecgw
