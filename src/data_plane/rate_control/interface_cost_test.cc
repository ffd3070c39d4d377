#include "data_plane/rate_control/interface_cost.h"

#include <gtest/gtest.h>

#include "data_plane/packet_io/testing/recorded_links.h"
#include "shared/capacity/capacity_model.h"

namespace ipsecgw {
namespace {

proto::CostModel make_cpu_model() {
  proto::CostModel model;
  model.set_cpu_share(0.5);
  model.add_costs()->set_nanoseconds_per_packet(1000);
  model.mutable_costs(0)->set_nanoseconds_per_byte(1);
  return model;
}

TEST(InterfaceCostTest, ThreadsAndTraversalsDivideASlowInterface) {
  const InterfaceUse use{.bits_per_second = 800'000'000, .traversal_count = 2, .thread_count = 4};
  const TrafficRate max_rate =
      CapacityModel(apply_interface_cost(make_cpu_model(), use)).get_max_rate();
  const double expected_bit_rate = 100e6 * committable_share;
  EXPECT_NEAR(max_rate.bits_per_second, expected_bit_rate, 100);
  EXPECT_NEAR(max_rate.packets_per_second, expected_bit_rate / 8 / 202, 1);
}

TEST(InterfaceCostTest, FastInterfaceKeepsTheCpuCosts) {
  EXPECT_EQ(apply_interface_cost(make_cpu_model(), {10'000'000'000}).SerializeAsString(),
            make_cpu_model().SerializeAsString());
}

TEST(InterfaceCostTest, VlansOfOnePortShareIt) {
  const auto counts = count_traversals(
      load_recorded_links(), {{{"eth4"}, 2, 2}, {{"eth4.10"}, 1, 1}, {{"eth4.20"}, 1, 1}});
  const decltype(counts) expected_counts{{"eth4", 4}, {"eth4.10", 1}, {"eth4.20", 1}};
  EXPECT_EQ(counts, expected_counts);
}

TEST(InterfaceCostTest, InputAndOutputDoNotShareAPort) {
  const auto counts = count_traversals(
      load_recorded_links(), {{{"bond0.10"}, 2, 0}, {{"bond0.20"}, 0, 1}, {{"bond0.20"}, 0, 1}});
  EXPECT_EQ(counts.at("bond0"), 2);
}

TEST(InterfaceCostTest, EachInterfaceOfASideMayCarryAllOfItsTrafficOnce) {
  const auto counts =
      count_traversals(load_recorded_links(), {{{"eth4.10", "eth4.20", "bond1"}, 1, 1}});
  EXPECT_EQ(counts.at("eth4"), 1);
  EXPECT_EQ(counts.at("eth3"), 1);
}

TEST(InterfaceCostTest, InterfaceWithoutASpeedKeepsTheCpuCosts) {
  const std::vector<NetworkLoad> loads{{{"lo"}, 1, 1}, {{""}, 1, 1}};
  EXPECT_EQ(
      apply_interface_speeds(make_cpu_model(), read_interface_uses(loads), 64).SerializeAsString(),
      make_cpu_model().SerializeAsString());
}

}  // namespace
}  // namespace ipsecgw
