#pragma once

#include <algorithm>

#include "shared/common/time.h"

namespace ipsecgw {

// The wall time by which SAs age. It follows a step of the system's clock gradually, because a step
// forward would make every SA due for its rekey at once.
//
// A new controller starts from the time of the others, because they may still be absorbing a step,
// and SAs that pass between controllers would age by the difference.
class LifetimeClock {
 public:
  // While it catches up, lifetimes are this fraction shorter or longer.
  static constexpr int slew_divisor = 10;
  // A smaller difference from another controller may be the delay of its message.
  static constexpr Duration min_adopted_difference = 1s;

  LifetimeClock(TimePoint current_time, WallTime system_time)
      : last_time_(current_time), wall_time_(system_time) {}

  [[nodiscard]] WallTime advance_time(TimePoint current_time, WallTime system_time) {
    const Duration elapsed_time = current_time - last_time_;
    const Duration max_slew = elapsed_time / slew_divisor;
    last_time_ = current_time;
    wall_time_ += elapsed_time;
    wall_time_ += std::clamp<Duration>(system_time - wall_time_, -max_slew, max_slew);
    return wall_time_;
  }

  // Takes the time of another controller, unless SAs already age by this clock.
  void adopt_time(TimePoint current_time, WallTime peer_time) {
    const Duration difference = peer_time - (wall_time_ + (current_time - last_time_));
    if (!is_in_use_ && std::chrono::abs(difference) >= min_adopted_difference) {
      last_time_ = current_time;
      wall_time_ = peer_time;
    }
  }

  void mark_in_use() { is_in_use_ = true; }
  [[nodiscard]] bool is_in_use() const { return is_in_use_; }

 private:
  TimePoint last_time_;
  WallTime wall_time_;
  bool is_in_use_ = false;
};

}  // namespace ipsecgw
