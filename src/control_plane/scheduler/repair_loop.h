// Decides when assignments are repaired, and spreads that work over many tasks of the event loop.
#pragma once

#include <absl/container/btree_map.h>

#include "control_plane/scheduler/assignment_planner.h"
#include "control_plane/scheduler/incremental_job.h"

namespace ipsecgw {

// A repair visits only the tunnels of AssignmentPlanner::list_owners_to_repair(), busiest first.
class RepairLoop {
 public:
  RepairLoop(EventLoop& loop, const ClusterState& state, const ReservationTable& reservations,
             AssignmentPlanner& planner, CommitQueue& commits);

  // Call when a node has become usable or has failed.
  void handle_pool_change();
  // Call when a reservation was released, which may be what an earlier repair lacked.
  void handle_capacity_release();

  // Pause while the reservations are incomplete or tentative.
  void set_paused(bool is_paused);

  // Whether the reservations reflect the latest change of the pool. Admission must wait until then.
  [[nodiscard]] bool is_converged() const { return !first_pool_change_time_.has_value(); }

 private:
  void start_repair();
  void collect_tunnels();
  bool repair_next_tunnel();
  void collect_largest_tunnels();
  bool relieve_next_deficit();
  void recover_reserve();

  EventLoop& loop_;
  const ClusterState& state_;
  const ReservationTable& reservations_;
  AssignmentPlanner& planner_;
  CommitQueue& commits_;
  std::optional<TimePoint> first_pool_change_time_;  // Since the last complete repair.
  bool has_new_capacity_ = false;                    // Since the start of the last repair.
  bool is_paused_ = false;
  // What remains of the present pass, by packet count or by rate.
  absl::btree_multimap<std::uint64_t, TunnelIndex, std::greater<>> pending_indexes_;
  Timer debounce_timer_;
  IncrementalJob job_;
};

}  // namespace ipsecgw
