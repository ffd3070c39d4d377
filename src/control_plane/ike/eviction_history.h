#pragma once

#include "shared/common/time.h"

namespace ipsecgw::ike {

// Recognizes a peer that reopens each IKE SA which the limit deletes, as a strongSwan with
// close_action = start does. Each new IKE SA would delete the next, without end.
class EvictionHistory {
 public:
  static constexpr unsigned loop_eviction_count = 4;
  static constexpr Duration max_eviction_interval = 5s;

  // Only for a DELETE that the peer has answered, which a peer that has restarted does not.
  void record_eviction(TimePoint current_time) {
    count_ = is_recent(current_time) ? count_ + 1 : 1;
    time_ = current_time;
  }

  [[nodiscard]] bool is_looping(TimePoint current_time) const {
    return count_ >= loop_eviction_count && is_recent(current_time);
  }

 private:
  [[nodiscard]] bool is_recent(TimePoint current_time) const {
    return current_time < time_ + max_eviction_interval;
  }

  unsigned count_ = 0;
  TimePoint time_{};
};

}  // namespace ipsecgw::ike
