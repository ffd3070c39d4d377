#pragma once

#include <algorithm>

#include "shared/common/time.h"

namespace ipsecgw {

// When the target of an acquire asks its predecessors to release. It asks at the longer interval
// until packets wait, and from then on with an exponential backoff that starts at the shorter one.
class ReleaseRequests {
 public:
  void start_acquire(bool has_waiting_packets, TimePoint current_time) {
    is_steered_ = has_waiting_packets;
    wait_start_time_ = request_time_ = current_time;
    interval_ = max_interval;
  }
  // The first packet has started to wait.
  void start_pause(TimePoint current_time) {
    is_steered_ = true;
    wait_start_time_ = request_time_ = current_time;
    interval_ = min_interval;
  }
  void mark_steered() { is_steered_ = true; }
  void record_request(TimePoint current_time) {
    request_time_ = current_time + interval_;
    interval_ = std::min(2 * interval_, max_interval);
  }

  // Whether a front end is known to steer to the target at the epoch of the acquire.
  [[nodiscard]] bool is_steered() const { return is_steered_; }
  [[nodiscard]] TimePoint get_request_time() const { return request_time_; }
  // That of the pause, or of the acquire if no packet has waited.
  [[nodiscard]] TimePoint get_wait_start_time() const { return wait_start_time_; }

 private:
  static constexpr Duration min_interval = 2ms;
  static constexpr Duration max_interval = 50ms;

  bool is_steered_ = false;
  TimePoint wait_start_time_;
  TimePoint request_time_;
  Duration interval_{};
};

}  // namespace ipsecgw
