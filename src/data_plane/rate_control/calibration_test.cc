#include "data_plane/rate_control/calibration.h"

#include <gtest/gtest.h>

#include "proto/membership.pb.h"
#include "shared/capacity/capacity_override.h"
#include "shared/capacity/cpu_quota.h"

namespace ipsecgw {
namespace {

TEST(CalibrationTest, FitIgnoresSlowBatches) {
  int batch_count = 0;
  const auto run_batch = [&](std::size_t workload_index, std::size_t size) {
    const int slowdown = ++batch_count % 3 == 0 ? 50 : 1;
    return BatchCost{Duration(slowdown * 100 * (1000 + (workload_index + 1) * size)), 100};
  };
  const auto costs = measure_packet_costs(
      /*workload_count=*/2, {.round_count = 11, .quantile = 0.5, .load_factor = 3}, run_batch);
  ASSERT_TRUE(costs);
  ASSERT_EQ(costs->size(), 2);
  EXPECT_FLOAT_EQ(costs->at(0).nanoseconds_per_packet(), 3000);
  EXPECT_FLOAT_EQ(costs->at(0).nanoseconds_per_byte(), 3);
  EXPECT_FLOAT_EQ(costs->at(1).nanoseconds_per_packet(), 3000);
  EXPECT_FLOAT_EQ(costs->at(1).nanoseconds_per_byte(), 6);
}

TEST(CalibrationTest, FailsIfNothingIsForwardedAndRestoresAffinity) {
  const unsigned expected_core_count = count_available_cores();
  const auto run_batch = [](std::size_t /*workload_index*/, std::size_t /*size*/) {
    EXPECT_EQ(count_available_cores(), 1);
    return BatchCost{1ms, 0};
  };
  EXPECT_FALSE(measure_packet_costs(/*workload_count=*/1, {.round_count = 1}, run_batch));
  EXPECT_EQ(count_available_cores(), expected_core_count);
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
