#pragma once

#include <vector>

#include "shared/common/address.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// A rate that any source may use up, and a reserve that each source may use only at a low rate. A
// flood from few addresses thus leaves the others their service, and a flood that spoofs one
// address blocks it only while it exceeds the whole shared rate.
class SourceRateLimiter {
 public:
  static constexpr std::int64_t reserve_tokens_per_second = 5'000;
  static constexpr std::int64_t source_tokens_per_second = 100;
  static constexpr std::int64_t source_burst_size = 200;

  // burst_size applies to the shared rate and to the reserve.
  SourceRateLimiter(std::int64_t tokens_per_second, std::int64_t burst_size);

  [[nodiscard]] bool take_tokens(const IpAddress& source, TimePoint current_time,
                                 std::int64_t token_count);

 private:
  static constexpr std::size_t source_bucket_count = 4096;

  RateLimiter shared_limiter_;
  RateLimiter reserve_limiter_;
  std::vector<RateLimiter> source_limiters_;  // By hash of the source.
};

}  // namespace ipsecgw
