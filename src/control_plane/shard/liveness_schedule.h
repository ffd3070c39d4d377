#pragma once

#include "control_plane/shard/pacing.h"
#include "control_plane/shard/work_queue.h"

namespace ipsecgw {

// When to check a peer that its node reports as silent. A check costs two commits, so checks
// are paced, and a peer that sends requests of its own is not checked.
class LivenessSchedule {
 public:
  void record_peer_request(TimePoint current_time) {
    last_request_time_ = current_time;
    if (!is_paced_) deadline_ = no_deadline;
  }

  void record_silence(TimePoint current_time, Duration dpd_delay) {
    if (deadline_ == no_deadline)
      deadline_ = std::max(current_time, last_request_time_ + dpd_delay);
  }

  // Returns true if the check is due. The caller must then start it.
  [[nodiscard]] bool start_check(TimePoint current_time, Pacer& pacer) {
    if (current_time >= deadline_ && !std::exchange(is_paced_, true)) {
      deadline_ = pacer.reserve_start_time(current_time);
    }
    if (current_time < deadline_) return false;
    deadline_ = no_deadline;
    is_paced_ = false;
    return true;
  }

  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

 private:
  TimePoint last_request_time_ = TimePoint::min();
  TimePoint deadline_ = no_deadline;
  bool is_paced_ = false;  // deadline_ is a start time that the pacer has assigned.
};

}  // namespace ipsecgw
