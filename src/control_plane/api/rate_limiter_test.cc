#include "control_plane/api/rate_limiter.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

constexpr TimePoint start_time{1h};

int count_admitted_requests(RequestRateLimiter& limiter, const std::string& client,
                            TimePoint current_time, std::size_t body_size = 0) {
  int count = 0;
  while (limiter.admit_request(client, body_size, current_time) == 0s) {
    limiter.finish_request(client);
    ++count;
  }
  return count;
}

TEST(RequestRateLimiterTest, AdmitsOneBurstAndThenTheRateForEachClient) {
  RequestRateLimiter limiter(/*request_rate=*/5, /*max_concurrent_count=*/2);

  EXPECT_EQ(count_admitted_requests(limiter, "acme", start_time), 50);
  EXPECT_EQ(limiter.admit_request("acme", 0, start_time), 200ms);
  EXPECT_EQ(count_admitted_requests(limiter, "globex", start_time), 50);
  EXPECT_EQ(count_admitted_requests(limiter, "acme", start_time + 1s), 5);
  EXPECT_EQ(count_admitted_requests(limiter, "acme", start_time + 1h), 50);
}

TEST(RequestRateLimiterTest, ChargesLargeRequestsAndResponses) {
  constexpr std::size_t unit_size = RequestRateLimiter::bytes_per_request;
  RequestRateLimiter limiter(/*request_rate=*/5, /*max_concurrent_count=*/2);

  EXPECT_EQ(count_admitted_requests(limiter, "acme", start_time, 9 * unit_size), 5);
  ASSERT_EQ(limiter.admit_request("globex", 0, start_time), 0s);
  limiter.charge_request("globex", 9 * unit_size);
  ASSERT_EQ(limiter.admit_changes("globex", 0, /*change_count=*/50, start_time), 0s);
  EXPECT_EQ(limiter.admit_request("globex", 0, start_time), 2200ms);
}

TEST(RequestRateLimiterTest, LimitsConcurrentRequests) {
  RequestRateLimiter limiter(/*request_rate=*/5, /*max_concurrent_count=*/1);
  ASSERT_EQ(limiter.admit_request("acme", 0, start_time), 0s);

  EXPECT_GT(limiter.admit_request("acme", 0, start_time + 1h), 0s);
  limiter.finish_request("acme");
  EXPECT_EQ(limiter.admit_request("acme", 0, start_time + 1h), 0s);
}

TEST(RequestRateLimiterTest, AdmitsConcurrentBatchesOnlyAtTheRate) {
  constexpr std::size_t body_size = 60 * RequestRateLimiter::bytes_per_request;
  RequestRateLimiter limiter(/*request_rate=*/5, /*max_concurrent_count=*/2);
  ASSERT_EQ(limiter.admit_request("acme", 0, start_time), 0s);
  ASSERT_EQ(limiter.admit_request("acme", body_size, start_time), 0s);

  EXPECT_EQ(limiter.admit_changes("acme", body_size, /*change_count=*/100, start_time), 0s);
  EXPECT_EQ(limiter.admit_changes("acme", 0, /*change_count=*/100, start_time), 22600ms);
}

}  // namespace
}  // namespace ipsecgw
