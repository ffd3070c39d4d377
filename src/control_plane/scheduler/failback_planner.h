// Spreads tunnels over the failure domains again after a repair.
#pragma once

#include "control_plane/scheduler/assignment_planner.h"

namespace ipsecgw {

// Moves tunnels back to the domain that they left in a failover, while that evens out the tunnels
// per node. It moves no other tunnel, so it never undoes the move of an operator or the Rebalancer.
class FailbackPlanner {
 public:
  // For this long after a node has joined or failed, no tunnel returns.
  static constexpr Duration hold_down_time = 10s;
  static constexpr std::size_t max_batch_size = 256;

  FailbackPlanner(EventLoop& loop, const ReservationTable& reservations, AssignmentPlanner& planner,
                  CommitQueue& commits);

  void handle_pool_change() { hold_down_end_time_ = loop_.get_time() + hold_down_time; }

  // Tries the next displaced tunnels: max_batch_size, less the unfinished moves of any cause.
  void plan_batch();

 private:
  EventLoop& loop_;
  const ReservationTable& reservations_;
  AssignmentPlanner& planner_;
  CommitQueue& commits_;
  TimePoint hold_down_end_time_;
  TunnelIndex next_index_ = 0;
};

}  // namespace ipsecgw
