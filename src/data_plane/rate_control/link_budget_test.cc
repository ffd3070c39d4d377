#include "data_plane/rate_control/link_budget.h"

#include <gtest/gtest.h>

#include "data_plane/packet_io/testing/recorded_links.h"

namespace ipsecgw {
namespace {

TEST(LinkBudgetTest, VlansOfOnePortShareIt) {
  const auto counts = count_traversals(
      load_recorded_links(), {{{"eth4"}, 2, 2}, {{"eth4.10"}, 1, 1}, {{"eth4.20"}, 1, 1}});
  const decltype(counts) expected_counts{{"eth4", 4}, {"eth4.10", 1}, {"eth4.20", 1}};
  EXPECT_EQ(counts, expected_counts);
}

TEST(LinkBudgetTest, InputAndOutputDoNotShareAPort) {
  const auto counts = count_traversals(
      load_recorded_links(), {{{"bond0.10"}, 2, 0}, {{"bond0.20"}, 0, 1}, {{"bond0.20"}, 0, 1}});
  EXPECT_EQ(counts.at("bond0"), 2);
}

TEST(LinkBudgetTest, EachInterfaceOfASideMayCarryAllOfItsTrafficOnce) {
  const auto counts =
      count_traversals(load_recorded_links(), {{{"eth4.10", "eth4.20", "bond1"}, 1, 1}});
  EXPECT_EQ(counts.at("eth4"), 1);
  EXPECT_EQ(counts.at("eth3"), 1);
}

TEST(LinkBudgetTest, InterfaceWithoutASpeedIsUnlimited) {
  EXPECT_EQ(read_link_budget({{{"lo"}, 1, 1}, {{""}, 1, 1}}, {}), 0);
}

TEST(LinkBudgetTest, TraversalsDivideTheConfiguredSpeed) {
  EXPECT_EQ(read_link_budget({{{"lo"}, 4, 1}, {{""}, 1, 1}}, {800'000'000}), 200e6);
}

}  // namespace
}  // namespace ipsecgw
