#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "shared/capacity/traffic_rate.h"

namespace ipsecgw {

// Follows the bucket that one direction of a tenant's peak rate would have on a single worker.
class BurstTracker {
 public:
  // demand has applied since the previous call. Both rates are in bits per second.
  void record_demand(double demand, double peak_rate, TimePoint current_time) {
    const TimePoint start_time = std::exchange(update_time_, current_time).value_or(current_time);
    const double depth = peak_rate * to_seconds(rate_burst_duration);
    // Workers can pass a second allowance before they learn that the first is exhausted.
    used_bits_ = std::clamp(
        used_bits_ + (demand - peak_rate) * to_seconds(current_time - start_time), 0.0, 2 * depth);
    is_exhausted_ = demand > peak_rate && used_bits_ > depth;
  }

  [[nodiscard]] bool is_exhausted() const { return is_exhausted_; }

 private:
  std::optional<TimePoint> update_time_;
  double used_bits_ = 0;
  bool is_exhausted_ = false;
};

}  // namespace ipsecgw
