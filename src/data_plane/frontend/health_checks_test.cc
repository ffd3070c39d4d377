#include "data_plane/frontend/health_checks.h"

#include <gmock/gmock.h>

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> list_passing_checks(const HealthChecks& checks, Duration time) {
  std::vector<std::string> names;
  for (const MetricSample& sample : checks.make_metric(TimePoint{time}).samples) {
    if (sample.value == 1) names.push_back(sample.labels.front().second);
  }
  return names;
}

std::vector<std::string> list_passing_checks(const HealthChecks::Status& status,
                                             Duration status_age = 0s) {
  HealthChecks checks(/*status_lifetime=*/1s);
  checks.set_status(status, TimePoint{});
  return list_passing_checks(checks, status_age);
}

TEST(HealthChecksTest, FailsEveryCheckWithClosedEdgeOrExpiredStatus) {
  HealthChecks::Status status{.has_controller = true, .node_count = 4, .responsive_node_count = 4};
  EXPECT_THAT(list_passing_checks(status), IsEmpty());
  status.is_edge_open = true;
  EXPECT_THAT(list_passing_checks(status, 999ms),
              ElementsAre("forwarding", "controller", "most_nodes", "all_nodes", "routers"));
  EXPECT_THAT(list_passing_checks(status, 1s), IsEmpty());
}

TEST(HealthChecksTest, KeepsForwardingWithoutControllersOrNodes) {
  HealthChecks::Status status{.is_edge_open = true, .node_count = 4, .responsive_node_count = 3};
  EXPECT_THAT(list_passing_checks(status), ElementsAre("forwarding", "most_nodes", "routers"));
  status.responsive_node_count = 2;
  EXPECT_THAT(list_passing_checks(status), ElementsAre("forwarding", "routers"));
}

TEST(HealthChecksTest, MostNodesPassesAfterAnInterruptionOnlyWithACurrentTable) {
  HealthChecks checks(/*status_lifetime=*/1s);
  HealthChecks::Status status{.is_edge_open = true,
                              .has_controller = true,
                              .has_current_table = true,
                              .node_count = 4,
                              .responsive_node_count = 4};
  Duration time{};
  const auto passes_after = [&](Duration duration) {
    for (const Duration end_time = time + duration; time < end_time; time += 100ms) {
      checks.set_status(status, TimePoint{time});
    }
    return std::ranges::count(list_passing_checks(checks, time), "most_nodes") == 1;
  };
  status.responsive_node_count = 1;  // The others have only just joined.
  EXPECT_FALSE(passes_after(100ms));
  status.responsive_node_count = 4;
  EXPECT_TRUE(passes_after(100ms));
  time += 1s;  // The process is stalled.
  EXPECT_FALSE(passes_after(900ms));
  EXPECT_TRUE(passes_after(100ms));

  status.has_current_table = false;
  EXPECT_TRUE(passes_after(5s));
  status.responsive_node_count = 0;
  EXPECT_FALSE(passes_after(100ms));
  status.responsive_node_count = 4;
  EXPECT_FALSE(passes_after(5s));
  status.has_current_table = true;
  EXPECT_TRUE(passes_after(1s));

  status.responsive_node_count = 1;  // It is cut off together with its publisher and one node.
  EXPECT_FALSE(passes_after(2s));
  status.responsive_node_count = 4;
  EXPECT_FALSE(passes_after(900ms));
  EXPECT_TRUE(passes_after(100ms));
}

}  // namespace
}  // namespace ipsecgw
