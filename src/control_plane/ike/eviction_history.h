#pragma once

#include "shared/common/address.h"
#include "shared/common/time.h"

namespace ipsecgw::ike {

// Recognizes a peer that reopens each IKE SA which the limit deletes, as a strongSwan with
// close_action = start does. Each new IKE SA would delete the next, without end.
class EvictionHistory {
 public:
  static constexpr unsigned loop_eviction_count = 4;
  static constexpr Duration max_eviction_interval = 5s;

  // Only for a DELETE that the peer has answered, which a peer that has restarted does not.
  void record_eviction(const IpAddress& peer, TimePoint current_time) {
    count_ = is_recent(peer, current_time) ? count_ + 1 : 1;
    peer_ = peer;
    time_ = current_time;
  }

  [[nodiscard]] bool is_looping(const IpAddress& peer, TimePoint current_time) const {
    return count_ >= loop_eviction_count && is_recent(peer, current_time);
  }

 private:
  [[nodiscard]] bool is_recent(const IpAddress& peer, TimePoint current_time) const {
    return peer == peer_ && current_time < time_ + max_eviction_interval;
  }

  unsigned count_ = 0;
  IpAddress peer_;
  TimePoint time_{};
};

}  // namespace ipsecgw::ike
