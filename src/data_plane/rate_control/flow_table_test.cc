#include "data_plane/rate_control/flow_table.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

constexpr TimePoint current_time{1h};

void add_samples(FlowTable& table, Vni network, int count, bool is_accepted = true) {
  const FlowId flow = FlowId{network} << 16U;
  for (int index = 0; index < count; ++index) {
    table.add_sample(
        {.flow = flow, .aggregate = flow << 16U, .network = network, .is_accepted = is_accepted});
  }
}

TEST(FlowTableTest, SinglePacketsOfAShortIntervalAreNoFlood) {
  FlowTable table;
  add_samples(table, /*network=*/1, /*count=*/200);
  for (Vni network = 2; network < 12; ++network) add_samples(table, network, /*count=*/1);
  table.finish_interval(500us, current_time);
  const auto rules = table.make_rules(/*spare_rate=*/2000, current_time);
  ASSERT_EQ(rules.size(), 1);
  EXPECT_EQ(rules[0] >> 16U, 1);
}

TEST(FlowTableTest, FirstRuleIgnoresTheInitialBurst) {
  FlowTable table;
  FlowSample sample{
      .flow = 1U << 16U, .aggregate = 2U << 16U, .is_accepted = true, .committed_rate = 250};
  for (int index = 0; index < 200; ++index) {
    sample.is_committed = index < 100;
    table.add_sample(sample);
  }
  table.finish_interval(1ms, current_time);
  EXPECT_LT(table.make_rules(/*spare_rate=*/2000, current_time).at(0) & UINT16_MAX,
            UINT16_MAX / 50);
}

TEST(FlowTableTest, FiltersRejectedFlowDespiteSpareCapacity) {
  FlowTable table;
  add_samples(table, /*network=*/1, /*count=*/1000, /*is_accepted=*/false);
  table.finish_interval(10ms, current_time);
  const auto rules = table.make_rules(/*spare_rate=*/1e6, current_time);
  ASSERT_EQ(rules.size(), 1);
  EXPECT_NEAR(static_cast<double>(rules[0] & UINT16_MAX) / UINT16_MAX, 0.01, 0.003);
}

}  // namespace
}  // namespace ipsecgw
