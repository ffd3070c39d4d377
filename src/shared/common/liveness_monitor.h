#pragma once

#include "shared/common/liveness_timings.h"

namespace ipsecgw {

// Measures the silence of other members for one observer. Its clock omits the time for which the
// observer was stalled, so one that resumes after a pause reports nobody. The caller stores each
// member's contact time, a value of get_observed_time(), with its other state of that member.
class LivenessMonitor {
 public:
  LivenessMonitor(Duration failure_timeout, TimePoint start_time)
      : timings_(failure_timeout), last_time_(start_time) {}

  // Call it at least once per heartbeat_interval.
  void advance_time(TimePoint current_time) {
    observed_time_ += std::min(current_time - last_time_, timings_.max_clock_step);
    last_time_ = current_time;
  }

  // Returns the time for which the observer has been running.
  [[nodiscard]] Duration get_observed_time() const { return observed_time_; }
  [[nodiscard]] Duration get_silence(Duration contact_time) const {
    return observed_time_ - contact_time;
  }
  [[nodiscard]] bool is_silent(Duration contact_time) const {
    return get_silence(contact_time) >= timings_.failure_timeout;
  }
  [[nodiscard]] const LivenessTimings& get_timings() const { return timings_; }

 private:
  LivenessTimings timings_;
  TimePoint last_time_;
  Duration observed_time_{};
};

}  // namespace ipsecgw
