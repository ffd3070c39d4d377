#pragma once

#include <algorithm>

#include "shared/common/time.h"

namespace ipsecgw {

// A token bucket that starts full, holds at most burst_size tokens and gains one per
// token_interval.
class RateLimiter {
 public:
  RateLimiter(Duration token_interval, std::int64_t burst_size)
      : token_interval_(token_interval), burst_size_(burst_size) {}

  // Returns the earliest time at which the bucket has token_count tokens.
  [[nodiscard]] TimePoint get_available_time(std::int64_t token_count = 1) const {
    return full_time_ - (burst_size_ - token_count) * token_interval_;
  }

  // Returns false and takes none if the bucket has fewer than token_count tokens.
  bool take_tokens(TimePoint current_time, std::int64_t token_count = 1) {
    if (token_count > burst_size_ || current_time < get_available_time(token_count)) return false;
    charge_tokens(current_time, token_count);
    return true;
  }

  // Takes token_count tokens even if the bucket has fewer. The balance is then negative.
  void charge_tokens(TimePoint current_time, std::int64_t token_count = 1) {
    full_time_ = std::max(full_time_, current_time) + token_count * token_interval_;
  }

  [[nodiscard]] bool is_full(TimePoint current_time) const { return full_time_ <= current_time; }

 private:
  Duration token_interval_;
  std::int64_t burst_size_;
  TimePoint full_time_;
};

}  // namespace ipsecgw
