#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <string>

#include "shared/common/time.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// Limits the request rate of each client. Thread-safe.
class RequestRateLimiter {
 public:
  // An idle client may send the requests of this interval at once.
  static constexpr Duration burst_interval = 10s;
  // The cost of a request grows with its size, so this much of a body counts as another request.
  static constexpr std::size_t bytes_per_request = 16 * 1024;

  // Most of a request's cost is known only at its end, so concurrent requests are limited too.
  RequestRateLimiter(std::uint32_t request_rate, std::size_t max_concurrent_count)
      : request_rate_(request_rate), max_concurrent_count_(max_concurrent_count) {}

  [[nodiscard]] std::string describe_limits() const;

  // Returns zero and charges client, or returns how long client must wait.
  [[nodiscard]] Duration admit_request(const std::string& client, std::size_t body_size,
                                       TimePoint current_time);
  // As admit_request(), before an admitted request runs a batch. Each change counts as a request.
  [[nodiscard]] Duration admit_changes(const std::string& client, std::size_t body_size,
                                       std::size_t change_count, TimePoint current_time);
  // Adds to the cost of an unfinished request.
  void charge_request(const std::string& client, std::size_t byte_count);
  // Call it for each admitted request.
  void finish_request(const std::string& client);

 private:
  struct ClientUsage {
    // A token is one clock tick of get_cost().
    RateLimiter bucket{Duration(1), burst_interval.count()};
    TimePoint admission_time;  // Of the latest request.
    std::size_t concurrent_count = 0;
  };

  [[nodiscard]] Duration get_cost(std::size_t byte_count) const;

  std::uint32_t request_rate_;
  std::size_t max_concurrent_count_;
  std::mutex mutex_;
  absl::flat_hash_map<std::string, ClientUsage> clients_;
  TimePoint next_cleanup_time_;
};

}  // namespace ipsecgw
