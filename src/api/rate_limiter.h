#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <string>

#include "common/time.h"

namespace ipsecgw {

// Limits the request rate of each client, by the generic cell rate algorithm. Thread-safe.
class RequestRateLimiter {
 public:
  // An idle client may send the requests of this interval at once.
  static constexpr Duration burst_interval = 10s;
  // The cost of a request grows with its size, so this much of a body counts as another request.
  static constexpr std::size_t bytes_per_request = 16 * 1024;

  explicit RequestRateLimiter(std::uint32_t request_rate) : request_rate_(request_rate) {}

  [[nodiscard]] std::uint32_t get_request_rate() const { return request_rate_; }

  // Returns zero and charges client, or returns how long client must wait.
  [[nodiscard]] Duration admit_request(const std::string& client, std::size_t body_size,
                                       TimePoint current_time);
  void charge_response(const std::string& client, std::size_t body_size);

 private:
  [[nodiscard]] Duration get_cost(std::size_t byte_count) const;

  std::uint32_t request_rate_;
  std::mutex mutex_;
  // By client, the time at which it has its whole burst again.
  absl::flat_hash_map<std::string, TimePoint> refill_times_;
  TimePoint next_cleanup_time_;
};

}  // namespace ipsecgw
