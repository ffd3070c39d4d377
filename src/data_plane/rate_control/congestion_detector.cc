#include "data_plane/rate_control/congestion_detector.h"

#include <algorithm>
#include <utility>

namespace ipsecgw {
namespace {

constexpr Duration target_delay = 5ms;
// A queue that the load does not explain must be this long before it counts, because a machine that
// is briefly busy causes shorter ones.
constexpr Duration max_unexplained_delay = 40ms;
// Below this utilization the thread lacks a core, and shedding would not give it one.
constexpr double min_congested_utilization = 0.25;
// In seconds of delay per second.
constexpr double min_drain_rate = 0.1;
constexpr double fast_growth_rate =
    1.0 / 3;  // That of 1.5 times the load that the thread can read.
// The delay of a full receive buffer stays constant, and may be below max_unexplained_delay.
constexpr Duration constant_delay_timeout = 50ms;
constexpr Duration min_delay_change = 500us;

}  // namespace

std::optional<QueueState> CongestionDetector::record_iteration(Duration queue_delay, double work,
                                                               TimePoint current_time) {
  standing_delay_ = std::min(standing_delay_, queue_delay);
  work_ += work;
  if (current_time < start_time_ + interval) return std::nullopt;

  last_interval_ = current_time - std::exchange(start_time_, current_time);
  update_trend(current_time);
  const QueueState state = classify_interval(current_time);
  if (state == QueueState::congested) overload_end_time_ = current_time + overload_timeout;
  previous_standing_delay_ = std::exchange(standing_delay_, Duration::max());
  work_ = 0;
  return state;
}

void CongestionDetector::update_trend(TimePoint current_time) {
  if (standing_delay_ <= target_delay) {
    trend_ = {};
    return;
  }
  const bool is_fast_growth =
      standing_delay_ - previous_standing_delay_ > fast_growth_rate * last_interval_;
  trend_.fast_growth_count = is_fast_growth ? trend_.fast_growth_count + 1 : 0;
  if (standing_delay_ > trend_.max_delay + min_delay_change) {
    trend_.max_delay = standing_delay_;
    ++trend_.max_delay_count;
  } else if (standing_delay_ > trend_.min_delay - min_delay_change) {
    return;
  }
  trend_.min_delay = standing_delay_;
  trend_.change_time = current_time;
}

QueueState CongestionDetector::classify_interval(TimePoint current_time) const {
  if (standing_delay_ <= target_delay) return QueueState::clear;
  const double utilization = work_ / to_seconds(last_interval_);
  const bool is_new = previous_standing_delay_ <= target_delay;
  const bool is_draining =
      previous_standing_delay_ - standing_delay_ > min_drain_rate * last_interval_;
  if (is_new || is_draining || utilization < min_congested_utilization) {
    return QueueState::backlogged;
  }
  const bool is_constant = current_time - trend_.change_time >= constant_delay_timeout;
  // A stall raises the delay once, or twice if it spans the end of an interval.
  const bool is_congested =
      current_time < overload_end_time_ ||
      (utilization > 1 && (is_constant || trend_.fast_growth_count >= 2)) ||
      (standing_delay_ > max_unexplained_delay && (is_constant || trend_.max_delay_count >= 3));
  return is_congested ? QueueState::congested : QueueState::backlogged;
}

}  // namespace ipsecgw
