#pragma once

#include <algorithm>

#include "shared/common/time.h"

namespace ipsecgw {

// The clock of a failure detector. It omits the time for which the observer itself was stalled, so
// an observer that resumes after a pause does not mistake its own absence for another's silence.
class ObserverClock {
 public:
  // A gap between two calls of advance_time() counts as at most max_step.
  ObserverClock(TimePoint start_time, Duration max_step)
      : last_time_(start_time), max_step_(max_step) {}

  // Call at intervals shorter than max_step.
  void advance_time(TimePoint current_time) {
    observed_time_ += std::min(current_time - last_time_, max_step_);
    last_time_ = current_time;
  }

  // Returns the time for which the observer has been running.
  [[nodiscard]] Duration get_observed_time() const { return observed_time_; }

 private:
  TimePoint last_time_;
  Duration max_step_;
  Duration observed_time_{};
};

}  // namespace ipsecgw
