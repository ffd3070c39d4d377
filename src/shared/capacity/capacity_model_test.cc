#include "shared/capacity/capacity_model.h"

#include <gtest/gtest.h>

#include "proto/membership.pb.h"

namespace ipsecgw {
namespace {

void add_cost(proto::CostModel& model, proto::EspCipher cipher, float per_packet, float per_byte) {
  proto::CipherCost& cost = *model.add_costs();
  cost.set_cipher(cipher);
  cost.set_nanoseconds_per_packet(per_packet);
  cost.set_nanoseconds_per_byte(per_byte);
}

CapacityModel make_calibrated_model() {
  proto::NodeDescriptor node;
  node.mutable_cost_model()->set_cpu_share(0.5);
  add_cost(*node.mutable_cost_model(), proto::ESP_CIPHER_AES_128_GCM, 2000, 1);
  add_cost(*node.mutable_cost_model(), proto::ESP_CIPHER_AES_256_GCM, 1000, 4);
  return CapacityModel::from_node(node);
}

TEST(CapacityModelTest, CommitmentCostsBothDirectionsOfTheCostliestCipher) {
  const CapacityModel model = make_calibrated_model();
  // 100-byte packets cost 2.1 and 1.4 microseconds, and 1,000-byte packets 3 and 5.
  EXPECT_NEAR(model.get_utilization(8'000'000, 10'000) * committable_share, 0.084, 1e-9);
  EXPECT_NEAR(model.get_utilization(80'000'000, 10'000) * committable_share, 0.2, 1e-9);
  EXPECT_NEAR(model.get_max_rate().packets_per_second, 125'000 * committable_share, 1e-3);
}

TEST(CapacityModelTest, MeasuredTrafficCostsItsOwnCipherAndDirections) {
  const double utilization = make_calibrated_model().get_measured_utilization(
      {80e6, 10e3}, {}, proto::ESP_CIPHER_AES_128_GCM);
  EXPECT_NEAR(utilization * committable_share, 0.06, 1e-9);
}

TEST(CapacityModelTest, OverrideIsDividedBetweenWorkers) {
  proto::NodeDescriptor node;
  node.add_workers();
  node.add_workers();
  *node.mutable_capacity() = to_proto(TrafficRate{2000, 200});
  const CapacityModel model = CapacityModel::from_node(node);
  EXPECT_DOUBLE_EQ(model.get_utilization(500, 10), 0.5);
  EXPECT_DOUBLE_EQ(model.get_utilization(500, 100), 1);
  EXPECT_DOUBLE_EQ(
      model.get_measured_utilization({100, 1}, {3000, 1}, proto::ESP_CIPHER_AES_128_GCM), 3);
}

TEST(CapacityModelTest, ThreadAndLinkAreSeparateBudgets) {
  proto::CostModel costs;
  costs.set_cpu_share(1);
  add_cost(costs, proto::ESP_CIPHER_AES_128_GCM, 2000, 0);
  costs.set_link_bits_per_second(1e9);
  const CapacityModel model(costs);
  // 100,000 packets/s take 40% of the thread, and their headers 16.16% of the link.
  EXPECT_NEAR(model.get_utilization(100'000'000, 100'000) * committable_share, 0.4, 1e-9);
  EXPECT_NEAR(model.get_utilization(500'000'000, 100'000) * committable_share, 0.6616, 1e-9);
  EXPECT_NEAR(model.divide_link(4).get_max_rate().bits_per_second, 250e6 * committable_share, 1);
}

TEST(CapacityModelTest, FrontendWithoutCapacityIsUnlimited) {
  EXPECT_EQ(CapacityModel::from_frontend({}).get_utilization(1'000'000'000, 1'000'000), 0);
}

}  // namespace
}  // namespace ipsecgw
