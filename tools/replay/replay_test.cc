#include "replay/replay.h"

#include <gtest/gtest.h>

#include "shared/common/log.h"

namespace ipsecgw::replay {
namespace {

std::map<std::string, double> replay_small_pool(ReplayOptions options) {
  set_log_level(LogLevel::warning);
  options.tunnel_count = 6000;
  return compute_figures(run_replay(options));
}

TEST(ReplayTest, PoolFollowsAMondayAndKeepsEveryCommitment) {
  const auto figures = replay_small_pool({.duration = 24h, .surge_time = 2h});

  EXPECT_EQ(figures.at("violation_count"), 0);
  EXPECT_EQ(figures.at("min_committed_delivery_ratio"), 1);
  EXPECT_LT(figures.at("excess_traffic_ratio"), 0.01);
  EXPECT_LT(figures.at("ratio_to_lower_bound"), 1.25);
}

TEST(ReplayTest, OvercommitSavesNodesAndLosesCommittedTrafficInASurge) {
  ReplayOptions options{.duration = 4h, .committed_share = 0.6, .surge_time = 2h};
  const auto strict = replay_small_pool(options);
  options.pool.overcommit_ratio = 3;
  const auto overcommitted = replay_small_pool(options);

  EXPECT_EQ(strict.at("min_committed_delivery_ratio"), 1);
  EXPECT_LT(overcommitted.at("min_committed_delivery_ratio"), 0.9);
  EXPECT_LT(overcommitted.at("mean_node_count"), 0.8 * strict.at("mean_node_count"));
}

}  // namespace
}  // namespace ipsecgw::replay
