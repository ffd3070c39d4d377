#pragma once

#include <absl/container/btree_set.h>

#include "control_plane/shard/work_queue.h"

namespace ipsecgw {

// The tunnels that wait until one of the quorum times of ControllerContext has reached a value.
class QuorumWaiters {
 public:
  // Both arguments must outlive this object.
  QuorumWaiters(const TimePoint& quorum_time, WorkQueue& work_queue)
      : quorum_time_(quorum_time), work_queue_(work_queue) {}

  // Returns whether the quorum was heard since time. If not, the tunnel is reconciled once it is.
  [[nodiscard]] bool poll_quorum(TunnelIndex index, TimePoint time) {
    if (quorum_time_ >= time) return true;
    waiters_.emplace(time, index);
    return false;
  }

  void schedule_ready_tunnels() {
    while (!waiters_.empty() && waiters_.begin()->first <= quorum_time_) {
      work_queue_.add_ready(waiters_.begin()->second);
      waiters_.erase(waiters_.begin());
    }
  }

 private:
  const TimePoint& quorum_time_;
  WorkQueue& work_queue_;
  absl::btree_set<std::pair<TimePoint, TunnelIndex>> waiters_;
};

}  // namespace ipsecgw
