#pragma once

#include <queue>

#include "control_plane/scheduler/assignment_planner.h"
#include "control_plane/scheduler/incremental_job.h"

namespace ipsecgw {

// Plans one drain: marks the nodes as draining, and reassigns each tunnel whose worker or fallback
// is on them. If one tunnel does not fit, it restores every reservation. Nothing else may reassign,
// create or delete tunnels while it exists.
class DrainPlanner {
 public:
  // Receives the changes to store. It may destroy this object.
  using Callback = std::function<void(Expected<std::vector<Change>>)>;

  DrainPlanner(EventLoop& loop, ReservationTable& reservations, AssignmentPlanner& planner,
               const std::set<std::string>& node_names, CapacityCheck check,
               Callback on_completion);

 private:
  // The phases of job_.
  bool release_next_fallback();
  bool evacuate_next_tunnel();
  bool restore_next_tunnel();

  [[nodiscard]] Expected<std::vector<Change>> finish_plan();

  ReservationTable& reservations_;
  AssignmentPlanner& planner_;
  CapacityCheck check_;
  std::vector<std::string> newly_draining_names_;
  std::vector<TunnelIndex> affected_indexes_;  // Not yet released. An index may repeat.
  std::map<TunnelIndex, TunnelReservation> originals_;
  // By commitment or load. The largest tunnels are the hardest to place, so they go first.
  std::priority_queue<std::pair<Load, TunnelIndex>> released_tunnels_;
  // By target, so that the moves to one node start together and share their messages.
  std::multimap<OwnerId, Change> changes_;
  std::optional<Error> refusal_;
  IncrementalJob job_;
};

}  // namespace ipsecgw
