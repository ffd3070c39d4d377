#include "data_plane/frontend/frontend_policy.h"

#include <gtest/gtest.h>

#include "shared/common/testing/seeded_random.h"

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
                                                      .responsive_node_count = 3},
                                           .holds_virtual_addresses = true};
};

TEST_F(FrontendPolicyTest, YieldsForAFailedLinkUntilTheDirectiveExpires) {
  proto::EdgeDirective directive;
  directive.set_has_failed_link(true);
  policy_.handle_directive(directive);

  EXPECT_TRUE(observe_for(timings.edge_directive_lifetime / 2).is_standby);
  EXPECT_FALSE(policy_.get_health_checks().run_checks(time_).is_forwarding);
  EXPECT_FALSE(observe_for(timings.edge_directive_lifetime).is_standby);
  EXPECT_TRUE(policy_.get_health_checks().run_checks(time_).reaches_most_nodes);
}

TEST_F(FrontendPolicyTest, IgnoresADeposedSchedulerWhileItsSuccessorAnswers) {
  proto::EdgeDirective directive;
  directive.set_scheduler_epoch(2);
  policy_.handle_directive(directive);
  directive.set_scheduler_epoch(1);
  directive.set_has_failed_link(true);

  policy_.handle_directive(directive);
  EXPECT_FALSE(observe_for(timings.heartbeat_interval).is_yielding);

  observe_for(timings.edge_directive_lifetime);
  policy_.handle_directive(directive);
  EXPECT_TRUE(observe_for(timings.heartbeat_interval).is_yielding);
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
  EXPECT_FALSE(observe_for(1s).is_standby);
  observation_.status.responsive_node_count = 1;
  EXPECT_TRUE(observe_for(1s).is_standby);
}

TEST(EdgeInputLogTest, AcceptsOnlyProbesWithItsOwnToken) {
  SeededRandom random(1);
  const IncarnationId frontend = IncarnationId::generate(random);
  EdgeInputLog log(frontend);
  proto::EdgeProbeTarget target;
  target.add_tokens(1);
  EXPECT_FALSE(log.record_datagram(peer_side_index, make_edge_probe(7, target).payload));
  target.add_tokens(make_probe_token(frontend));
  const Bytes probe = make_edge_probe(8, target).payload;
  EXPECT_FALSE(log.record_datagram(peer_side_index, ByteSpan(probe).first(probe.size() - 1)));
  EXPECT_TRUE(log.record_datagram(tenant_side_index, probe));

  const PerEdgeSide<EdgeInput> inputs = log.take_inputs();
  EXPECT_TRUE(inputs[peer_side_index].prober_tokens.empty());
  EXPECT_EQ(inputs[tenant_side_index].prober_tokens, std::set<std::uint64_t>{8});
  EXPECT_FALSE(inputs[tenant_side_index].has_traffic);
}

}  // namespace
}  // namespace ipsecgw
