#include "checker/tenant_meter.h"

#include <gtest/gtest.h>

namespace ipsecgw::checker {
namespace {

constexpr TimePoint start_time{1h};

// Sends 1,000 packets a second for 10 s, with a shift at 3 s, and loses 100 from loss_offset on.
std::optional<double> measure_ratio(std::uint64_t committed_packet_rate, Duration loss_offset) {
  TenantMeter meter{.commitment = {1'000'000'000, committed_packet_rate}};
  meter.record_shift(start_time + 3s);
  for (Duration offset{}; offset < 10s; offset += 1ms) {
    meter.add_packet({.send_time = start_time + offset,
                      .size = 100,
                      .is_delivered = offset < loss_offset || offset >= loss_offset + 100ms});
  }
  TenantMeter total;
  total.merge(meter);
  return total.compute_min_delivery_ratio();
}

TEST(TenantMeterTest, IgnoresLossOnlyWithinTwoSecondsAfterShift) {
  EXPECT_EQ(measure_ratio(1000, 2900ms), 0.9);
  EXPECT_EQ(measure_ratio(1000, 3000ms), 1);
  EXPECT_EQ(measure_ratio(1000, 4900ms), 1);
  EXPECT_EQ(measure_ratio(1000, 5000ms), 0.9);
}

TEST(TenantMeterTest, IgnoresLossAboveCommitment) {
  EXPECT_EQ(measure_ratio(900, 7s), 1);
  EXPECT_DOUBLE_EQ(measure_ratio(950, 7s).value_or(0), 900.0 / 950);
}

}  // namespace
}  // namespace ipsecgw::checker
