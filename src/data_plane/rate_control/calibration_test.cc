#include "data_plane/rate_control/calibration.h"

#include <gtest/gtest.h>

#include "proto/membership.pb.h"
#include "shared/capacity/capacity_override.h"

namespace ipsecgw {
namespace {

TEST(CalibrationTest, FitIgnoresSlowBatches) {
  int batch_count = 0;
  const auto cost = measure_packet_cost([&](std::size_t size) {
    const int slowdown = ++batch_count % 3 == 0 ? 50 : 1;
    return BatchCost{Duration(slowdown * 100 * (1000 + 2 * size)), 100};
  });
  ASSERT_TRUE(cost);
  EXPECT_FLOAT_EQ(cost->nanoseconds_per_packet(), 1000);
  EXPECT_FLOAT_EQ(cost->nanoseconds_per_byte(), 2);
}

TEST(CalibrationTest, FailsIfNothingIsForwarded) {
  EXPECT_FALSE(measure_packet_cost([](std::size_t /*size*/) { return BatchCost{1ms, 0}; }));
}

TEST(CalibrationTest, SuppliesBoundThatOverrideOmits) {
  proto::CostModel model;
  model.set_cpu_share(1);
  model.add_costs()->set_nanoseconds_per_packet(1000);
  model.mutable_costs(0)->set_nanoseconds_per_byte(1);

  proto::NodeDescriptor calibrated;
  advertise_capacity(model, /*thread_count=*/3, {}, calibrated);
  EXPECT_TRUE(calibrated.has_cost_model());

  proto::NodeDescriptor overridden;
  advertise_capacity(model, /*thread_count=*/3, {.bits_per_second = 5000}, overridden);
  EXPECT_FALSE(overridden.has_cost_model());
  EXPECT_EQ(overridden.capacity().bits_per_second(), 5000);
  EXPECT_NEAR(to_traffic_rate(overridden.capacity()).packets_per_second,
              3 * 500'000 * committable_share, 5);
}

}  // namespace
}  // namespace ipsecgw
