#pragma once

#include <algorithm>
#include <utility>

#include "shared/capacity/share_interval.h"
#include "shared/capacity/traffic_rate.h"

namespace ipsecgw {

// What all workers together have forwarded beyond one direction of a tenant's peak rate. Their
// parts add up to that rate, but each change of a part can pass a burst or a packet more.
class PeakDebt {
 public:
  // forwarded_bits were reported since the previous call. Both rates are in bits per second.
  void record_traffic(double forwarded_bits, double demand, double peak_rate,
                      TimePoint current_time) {
    const Duration elapsed_time = current_time - std::exchange(update_time_, current_time);
    if (std::exchange(peak_rate_, peak_rate) != peak_rate)
      start_time_ = current_time + settling_time;
    const double allowed_bits = peak_rate * to_seconds(allowance);
    const double max_bits =
        current_time < start_time_ ? 0 : allowed_bits + peak_rate * to_seconds(repayment_time) / 2;
    used_bits_ = std::clamp(used_bits_ + forwarded_bits - peak_rate * to_seconds(elapsed_time), 0.0,
                            max_bits);
    const double debt = demand > peak_rate ? std::max(used_bits_ - allowed_bits, 0.0) : 0;
    repayment_rate_ = debt / to_seconds(repayment_time);
  }

  // Returns at most half the peak rate, and zero while the demand is within that rate.
  [[nodiscard]] double get_repayment_rate() const { return repayment_rate_; }

 private:
  // The burst, the overdraft of expedited packets, and one report that arrives early.
  static constexpr Duration allowance = 2 * rate_burst_duration + share_interval;
  // Above the delay from a share to its report, or the repayment would oscillate.
  static constexpr Duration repayment_time = 5 * share_interval;
  // Until then, reports may cover traffic under the previous peak rate.
  static constexpr Duration settling_time = 5 * share_interval;

  TimePoint update_time_;
  TimePoint start_time_;
  double peak_rate_ = 0;
  double used_bits_ = 0;
  double repayment_rate_ = 0;
};

}  // namespace ipsecgw
