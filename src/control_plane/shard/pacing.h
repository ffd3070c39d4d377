// Schedules that spread work over time.
#pragma once

#include <algorithm>

#include "shared/common/time.h"

namespace ipsecgw {

// Assigns start times that are at least interval apart.
class Pacer {
 public:
  explicit Pacer(Duration interval) : interval_(interval) {}

  [[nodiscard]] TimePoint reserve_start_time(TimePoint current_time) {
    const TimePoint start_time = std::max(next_start_time_, current_time);
    next_start_time_ = start_time + interval_;
    return start_time;
  }

 private:
  Duration interval_;
  TimePoint next_start_time_;
};

// When to send an unconfirmed command: at once, and then with exponential backoff.
class ResendSchedule {
 public:
  static constexpr Duration min_interval = 100ms;
  static constexpr Duration max_interval = 400ms;

  ResendSchedule() = default;
  explicit ResendSchedule(TimePoint first_attempt_time) : deadline_(first_attempt_time) {}

  // Returns true if the command is due. The caller must then send it.
  [[nodiscard]] bool start_attempt(TimePoint current_time) {
    if (current_time < deadline_) return false;
    deadline_ = current_time + interval_;
    interval_ = std::min(2 * interval_, max_interval);
    return true;
  }

  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

 private:
  TimePoint deadline_ = TimePoint::min();
  Duration interval_ = min_interval;
};

}  // namespace ipsecgw
