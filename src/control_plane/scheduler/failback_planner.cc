#include "control_plane/scheduler/failback_planner.h"

namespace ipsecgw {

FailbackPlanner::FailbackPlanner(EventLoop& loop, const ReservationTable& reservations,
                                 AssignmentPlanner& planner, CommitQueue& commits)
    : loop_(loop), reservations_(reservations), planner_(planner), commits_(commits) {
  handle_pool_change();
}

void FailbackPlanner::plan_batch() {
  if (loop_.get_time() < hold_down_end_time_) return;
  const auto& indexes = reservations_.get_displaced_tunnels();
  for (std::size_t count = reservations_.get_source_count(); count < max_batch_size; ++count) {
    const auto position = indexes.lower_bound(std::exchange(next_index_, 0));
    if (position == indexes.end()) return;
    const TunnelIndex index = *position;
    next_index_ = index + 1;
    if (auto change = planner_.fail_back_tunnel(index)) commits_.enqueue_change(std::move(*change));
  }
}

}  // namespace ipsecgw
