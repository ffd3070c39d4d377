#include "control_plane/api/rate_limiter.h"

#include <fmt/core.h>

namespace ipsecgw {

std::string RequestRateLimiter::describe_limits() const {
  return fmt::format("{} requests per second and {} at a time", request_rate_,
                     max_concurrent_count_);
}

Duration RequestRateLimiter::admit_request(const std::string& client, std::size_t body_size,
                                           TimePoint current_time) {
  const std::scoped_lock lock(mutex_);
  if (current_time >= next_cleanup_time_) {
    absl::erase_if(clients_, [&](const auto& entry) {
      return entry.second.concurrent_count == 0 && entry.second.bucket.is_full(current_time);
    });
    next_cleanup_time_ = current_time + burst_interval;
  }
  auto& [bucket, admission_time, concurrent_count] = clients_[client];
  if (concurrent_count == max_concurrent_count_) return get_cost(bytes_per_request);
  const Duration delay =
      bucket.get_available_time(get_cost(bytes_per_request).count()) - current_time;
  if (delay > 0s) return delay;
  admission_time = current_time;
  bucket.charge_tokens(admission_time, get_cost(bytes_per_request + body_size).count());
  ++concurrent_count;
  return 0s;
}

// A batch may exceed the burst, so it requires only that the client has no debt but for this body.
Duration RequestRateLimiter::admit_changes(const std::string& client, std::size_t body_size,
                                           std::size_t change_count, TimePoint current_time) {
  const std::scoped_lock lock(mutex_);
  RateLimiter& bucket = clients_.at(client).bucket;
  if (bucket.get_available_time(0) - get_cost(bytes_per_request + body_size) > current_time) {
    return bucket.get_available_time(get_cost(bytes_per_request).count()) - current_time;
  }
  bucket.charge_tokens(current_time, get_cost(change_count * bytes_per_request).count());
  return 0s;
}

void RequestRateLimiter::charge_request(const std::string& client, std::size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  ClientUsage& usage = clients_.at(client);
  usage.bucket.charge_tokens(usage.admission_time, get_cost(byte_count).count());
}

void RequestRateLimiter::finish_request(const std::string& client) {
  const std::scoped_lock lock(mutex_);
  --clients_.at(client).concurrent_count;
}

Duration RequestRateLimiter::get_cost(std::size_t byte_count) const {
  return Duration(1s) * static_cast<std::int64_t>(byte_count) /
         static_cast<std::int64_t>(bytes_per_request * request_rate_);
}

}  // namespace ipsecgw
