#include "data_plane/rate_control/tunnel_meters.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

// Returns how many forgeries of size bytes the budget of the peer's address admits in 10 s.
int count_admitted_forgeries(std::size_t size) {
  TunnelMeters meters;
  meters.set_rates({.inbound = {.bits_per_second = 1000 * 100 * 8, .packets_per_second = 1000}},
                   /*peak_bits_per_second=*/0, TimePoint{});
  RateMeter& budget = meters.classes[proto::TRAFFIC_CLASS_FROM_PEER].failure_budget;
  int count = 0;
  for (TimePoint time{1h}; time < TimePoint{1h + 10s}; time += 100us) {
    if (!budget.has_credit(time)) continue;
    budget.charge_packet(time, size);
    ++count;
  }
  return count;
}

TEST(TunnelMetersTest, FailureBudgetLimitsBytesAsWellAsPackets) {
  EXPECT_NEAR(count_admitted_forgeries(136), 13'000, 100);
  EXPECT_LT(count_admitted_forgeries(16'000), 200);
}

}  // namespace
}  // namespace ipsecgw
