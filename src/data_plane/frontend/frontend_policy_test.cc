#include "data_plane/frontend/frontend_policy.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

constexpr LivenessTimings timings(300ms);

class FrontendPolicyTest : public testing::Test {
 protected:
  FrontendPolicy::Decision observe_for(Duration duration) {
    FrontendPolicy::Decision decision;
    for (const TimePoint end_time = time_ + duration; time_ < end_time;) {
      time_ += timings.heartbeat_interval;
      decision = policy_.handle_observation(observation_, time_);
    }
    return decision;
  }

  TimePoint time_{1h};
  FrontendPolicy policy_{{}, AddressLocation::one_machine, timings.failure_timeout, time_};
  FrontendPolicy::Observation observation_{.status = {.is_edge_open = true,
                                                      .has_current_table = true,
                                                      .node_count = 3,
                                                      .responsive_node_count = 3}};
};

TEST_F(FrontendPolicyTest, YieldsForAFailedLinkUntilTheDirectiveExpires) {
  proto::EdgeDirective directive;
  directive.set_is_withdrawn(true);
  policy_.handle_directive(directive);

  EXPECT_TRUE(observe_for(timings.edge_directive_lifetime / 2).declines_egress);
  EXPECT_FALSE(policy_.get_health_checks().run_checks(time_).is_forwarding);
  EXPECT_FALSE(observe_for(timings.edge_directive_lifetime).declines_egress);
  EXPECT_TRUE(policy_.get_health_checks().run_checks(time_).reaches_most_nodes);
}

TEST_F(FrontendPolicyTest, TakesNoTrafficWithoutACarrierEvenWithoutAScheduler) {
  EXPECT_TRUE(observe_for(1s).takes_traffic);
  observation_.interface_problem = "no carrier";
  EXPECT_FALSE(observe_for(timings.heartbeat_interval).takes_traffic);
  EXPECT_TRUE(observe_for(timings.heartbeat_interval).declines_egress);
  EXPECT_FALSE(policy_.get_health_checks().run_checks(time_).has_outside_links);
}

TEST_F(FrontendPolicyTest, WithoutASchedulerDeclinesEgressWhileASideGetsNoReplies) {
  observation_.paths.emplace_back().set_side_index(tenant_side_index);
  const FrontendPolicy::Decision decision = observe_for(timings.edge_directive_lifetime);
  EXPECT_FALSE(decision.declines_egress);  // A sibling may receive the replies.
  const std::vector replies{decision.round.probes.at(0).id};
  observation_.input.replies = replies;
  EXPECT_FALSE(observe_for(1s).declines_egress);

  observation_.input.replies.clear();
  EXPECT_TRUE(observe_for(1s).declines_egress);
  observation_.input.replies = replies;
  EXPECT_FALSE(observe_for(timings.heartbeat_interval).declines_egress);
}

TEST_F(FrontendPolicyTest, VrrpBackupIsReadyAndDeclinesEgress) {
  observation_.is_vrrp_backup = true;
  EXPECT_TRUE(observe_for(1s).takes_traffic);
  EXPECT_TRUE(observe_for(1s).declines_egress);
}

TEST_F(FrontendPolicyTest, WithdrawsItsEdgeOnlyForAHealthySiblingAndReturnsWithACurrentTable) {
  observation_.status.responsive_node_count = 1;
  EXPECT_FALSE(observe_for(1s).is_edge_withdrawn);
  observation_.has_healthy_sibling = true;
  EXPECT_TRUE(observe_for(1s).is_edge_withdrawn);

  observation_.status = {.node_count = 3, .responsive_node_count = 3};
  EXPECT_TRUE(observe_for(1s).is_edge_withdrawn);
  observation_.status.has_current_table = true;
  EXPECT_FALSE(observe_for(1s).is_edge_withdrawn);
}

TEST_F(FrontendPolicyTest, NodesAvoidItWhileItReachesAMinority) {
  EXPECT_FALSE(observe_for(1s).declines_egress);
  observation_.status.responsive_node_count = 1;
  EXPECT_TRUE(observe_for(1s).declines_egress);
}

}  // namespace
}  // namespace ipsecgw
