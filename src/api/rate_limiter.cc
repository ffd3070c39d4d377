#include "api/rate_limiter.h"

namespace ipsecgw {

Duration RequestRateLimiter::admit_request(const std::string& client, std::size_t body_size,
                                           TimePoint current_time) {
  const std::scoped_lock lock(mutex_);
  if (current_time >= next_cleanup_time_) {
    absl::erase_if(refill_times_,
                   [&](const auto& entry) { return entry.second + burst_interval < current_time; });
    next_cleanup_time_ = current_time + burst_interval;
  }
  TimePoint& refill_time = refill_times_[client];
  refill_time = std::max(refill_time, current_time);
  const Duration delay = refill_time + get_cost(bytes_per_request) - current_time - burst_interval;
  if (delay > 0s) return delay;
  refill_time += get_cost(bytes_per_request + body_size);
  return 0s;
}

void RequestRateLimiter::charge_response(const std::string& client, std::size_t body_size) {
  const std::scoped_lock lock(mutex_);
  refill_times_[client] += get_cost(body_size);
}

Duration RequestRateLimiter::get_cost(std::size_t byte_count) const {
  return Duration(1s) * static_cast<std::int64_t>(byte_count) /
         static_cast<std::int64_t>(bytes_per_request * request_rate_);
}

}  // namespace ipsecgw
