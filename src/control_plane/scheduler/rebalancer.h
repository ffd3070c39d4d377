// Moves tunnels off workers whose measured load is too high.
#pragma once

#include "control_plane/scheduler/assignment_planner.h"
#include "control_plane/scheduler/incremental_job.h"

namespace ipsecgw {

// It never evens out load that fits, and a move never makes its target hot, so under constant
// traffic each tunnel moves at most once.
class Rebalancer {
 public:
  // on_shortage is called when a worker stays hot although an empty node would offload it.
  Rebalancer(EventLoop& loop, const ReservationTable& reservations, AssignmentPlanner& planner,
             CommitQueue& commits, Task on_shortage);

  // Offloads, in later tasks, each worker that is hot now and was at the previous call.
  // A worker counts as if its load were growth_factor times as high.
  void start_pass(double growth_factor);
  void cancel_pass() { job_.cancel(); }

 private:
  bool run_step();
  void collect_candidates();
  void move_best_candidate(Load excess);
  [[nodiscard]] Load get_excess(double utilization) const;

  const ReservationTable& reservations_;
  const NodePool& pool_;
  AssignmentPlanner& planner_;
  CommitQueue& commits_;
  Task on_shortage_;
  std::uint64_t pass_number_ = 0;
  double growth_factor_ = 1;
  std::map<TunnelIndex, std::uint64_t> last_move_passes_;  // Only of the recent moves.
  std::set<WorkerId> hot_workers_;
  std::vector<WorkerId> pending_workers_;

  // The worker that is being offloaded, and its tunnels that have not been tried.
  WorkerId source_;
  std::set<std::pair<Load, TunnelIndex>> candidates_;
  bool has_failed_move_ = false;
  IncrementalJob job_;
};

}  // namespace ipsecgw
