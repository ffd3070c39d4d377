// See journal/sliced-drains.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>

#include "control_plane/scheduler/assignment_planner.h"
#include "control_plane/scheduler/incremental_job.h"
#include "control_plane/scheduler/model_context.h"

namespace ipsecgw {

// Runs one drain. It marks the nodes as draining, and finds a new worker and fallback for each
// affected tunnel in a copy of the pool. If all fit, it reassigns them in slices, as fast as the
// store takes those. Otherwise it only removes the marks.
//
// Meanwhile, each other change of a reservation must pass admit_change(), so that the pool is valid
// both without the drain and after it.
class DrainPlanner {
 public:
  // Called after the last reassignment is enqueued. It may destroy this object.
  using Callback = std::function<void(Expected<void>)>;

  DrainPlanner(const ModelContext& context, ReservationTable& reservations,
               AssignmentPlanner& planner, CommitQueue& commits,
               const std::set<std::string>& node_names, CapacityCheck check,
               Callback on_completion);

  // If true, the drain will succeed.
  [[nodiscard]] bool is_planned() const { return is_planned_; }
  // Whether the tunnel's worker or fallback is on a node of the drain. It must then not change.
  [[nodiscard]] bool is_affected(const TunnelReservation& tunnel) const {
    return owners_.contains(tunnel.worker.owner) || owners_.contains(tunnel.fallback.owner);
  }
  // previous is null for a new tunnel. Returns false if the plan leaves no room for current.
  [[nodiscard]] bool admit_change(const TunnelReservation* previous,
                                  const TunnelReservation& current);

  // The plan ignores the change, and a repair must follow it. So it no longer waits for the store.
  void handle_pool_change() { has_pool_changed_ = true; }
  [[nodiscard]] bool has_pool_changed() const { return has_pool_changed_; }

 private:
  struct Evacuation {
    TunnelIndex index = 0;
    WorkerId worker;
    WorkerId fallback;
  };

  // Returns null if the tunnel was deleted or has been reassigned.
  [[nodiscard]] const TunnelReservation* find_affected_tunnel(TunnelIndex index) const;
  // The phases of job_.
  bool release_next_fallback();
  bool plan_next_tunnel();
  void finish_plan();
  void store_slice();

  ReservationTable& reservations_;
  AssignmentPlanner& planner_;
  CommitQueue& commits_;
  CapacityCheck check_;
  Callback on_completion_;
  std::vector<std::string> newly_draining_names_;
  // As after the drain. A deletion does not reach it, which only leaves capacity unused.
  NodePool drained_pool_;
  AssignmentPlanner drained_planner_;
  std::set<OwnerId> owners_;
  std::vector<TunnelIndex> affected_indexes_;  // Not yet released. An index may repeat.
  // The tunnels that drained_pool_ holds without a fallback.
  absl::flat_hash_map<TunnelIndex, TunnelReservation> released_tunnels_;
  // By commitment or load. The largest tunnels are the hardest to place, so they go first.
  std::priority_queue<std::pair<Load, TunnelIndex>> released_order_;
  // By target, so that the moves to one node start together and share their messages.
  absl::btree_multimap<OwnerId, Evacuation> evacuations_;
  std::optional<Error> refusal_;
  bool is_planned_ = false;
  bool has_pool_changed_ = false;
  IncrementalJob job_;
  Timer slice_timer_;
};

}  // namespace ipsecgw
