#pragma once

#include <algorithm>

#include "shared/capacity/traffic_rate.h"

namespace ipsecgw {

// Holds rate_burst_duration of its rate, and starts full and unlimited. A packet passes on any
// credit and is charged afterwards, so the caller can authenticate it in between, and no size is
// too large. It is packed into 12 bytes, so that all buckets of a committed packet fit one cache
// line.
#pragma pack(push, 4)
class TokenBucket {
 public:
  // An expedited packet may overdraw the bucket by its depth. The others then wait until that debt
  // is repaid, so it goes first and the total rate stays the same.
  [[nodiscard]] bool has_credit(TimePoint time, bool is_expedited = false) const {
    return get_charged_until() <= (is_expedited ? time + rate_burst_duration : time);
  }

  void charge_tokens(TimePoint time, std::size_t token_count) {
    const float nanoseconds = nanoseconds_per_token_ * static_cast<float>(token_count);
    set_charged_until(std::max(get_charged_until(), time - rate_burst_duration) +
                      Duration(static_cast<Duration::rep>(nanoseconds)));
  }

  // For a limit. A higher rate repays a debt sooner. An overdraft that may be older than the
  // previous change keeps its time, or alternating rates would cancel it. Zero is unlimited.
  void set_rate(double tokens_per_second, TimePoint time,
                TimePoint previous_change_time = TimePoint::min()) {
    const double scale = replace_rate(tokens_per_second);
    const TimePoint charged_until = get_charged_until();
    if (charged_until <= time || scale >= 1) return;
    set_charged_until(
        std::max(time + std::chrono::round<Duration>((charged_until - time) * scale),
                 std::min(charged_until, previous_change_time + rate_burst_duration)));
  }

  // For a share of a total rate. It keeps the tokens that the bucket lacks, up to its new depth, so
  // a burst allowance passes from one bucket to another with the rate. tokens_per_second is
  // positive.
  void set_share(double tokens_per_second, TimePoint time) {
    const double scale = replace_rate(tokens_per_second);
    const TimePoint full_time = time - rate_burst_duration;
    if (get_charged_until() <= full_time) return;
    const double depth = to_seconds(rate_burst_duration);
    const double lack = to_seconds(get_charged_until() - full_time);
    const double overdraft = std::max(lack - depth, 0.0);
    const double new_lack =
        std::min(lack * scale, depth) + std::min(overdraft * scale, std::max(overdraft, depth));
    set_charged_until(full_time + std::chrono::round<Duration>(1s * new_lack));
  }

 private:
  [[nodiscard]] TimePoint get_charged_until() const {
    return TimePoint(Duration(Duration::rep{charged_until_}));
  }
  void set_charged_until(TimePoint time) { charged_until_ = time.time_since_epoch().count(); }

  // Returns the previous rate over the new one, or 1 if the previous one was unlimited.
  double replace_rate(double tokens_per_second) {
    const double previous_interval = nanoseconds_per_token_;
    nanoseconds_per_token_ =
        tokens_per_second == 0 ? 0 : static_cast<float>(1e9 / tokens_per_second);
    return previous_interval == 0 ? 1 : nanoseconds_per_token_ / previous_interval;
  }

  Duration::rep charged_until_ = Duration::min().count();  // A TimePoint would be misaligned.
  float nanoseconds_per_token_ = 0;
};
#pragma pack(pop)

}  // namespace ipsecgw
