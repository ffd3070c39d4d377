#include "shared/packet/rate_limiter.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

TEST(RateLimiterTest, AllowsOneBurstAndThenTheRate) {
  RateLimiter limiter(1ms, 10);
  const TimePoint start_time(1h);

  EXPECT_FALSE(limiter.take_tokens(start_time, 11));
  EXPECT_TRUE(limiter.take_tokens(start_time, 10));
  EXPECT_FALSE(limiter.take_tokens(start_time + 999us));
  EXPECT_EQ(limiter.get_available_time(2), start_time + 2ms);
  EXPECT_TRUE(limiter.take_tokens(start_time + 1ms));
  EXPECT_TRUE(limiter.take_tokens(start_time + 1s, 10));
  EXPECT_FALSE(limiter.take_tokens(start_time + 1s));
}

}  // namespace
}  // namespace ipsecgw
