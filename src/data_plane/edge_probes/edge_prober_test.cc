#include "data_plane/edge_probes/edge_prober.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

constexpr LivenessTimings prober_timings(300ms);

class EdgeProberTest : public testing::Test {
 protected:
  // Returns the number of reports.
  int run_rounds(int round_count) {
    int report_count = 0;
    for (int round = 0; round < round_count; ++round) {
      time_ += prober_timings.heartbeat_interval;
      if (prober_.start_round(report_, time_).report) ++report_count;
    }
    return report_count;
  }

  TimePoint time_{1h};
  EdgeProber prober_{{1, 2}, Role::node, prober_timings.failure_timeout, time_};
  proto::EdgeReport report_;
};

TEST_F(EdgeProberTest, ReportsLessOftenWithAVerdictAndAtOnceOnAChange) {
  EXPECT_EQ(run_rounds(8), 8);
  prober_.handle_directive({});
  EXPECT_EQ(run_rounds(20), 2);
  report_.add_paths();
  EXPECT_EQ(run_rounds(1), 1);
  EXPECT_EQ(run_rounds(18), 4);
  report_.set_interface_problem("no carrier");
  EXPECT_EQ(run_rounds(1), 1);
}

TEST_F(EdgeProberTest, PathIdsDifferBetweenPathsAndMembers) {
  report_.add_paths()->set_via("a");
  report_.add_paths()->set_via("b");
  EdgeProber other({1, 3}, Role::node, prober_timings.failure_timeout, time_);
  const std::vector<EdgeProbe> probes = prober_.start_round(report_, time_).probes;
  EXPECT_NE(probes.at(0).id, probes.at(1).id);
  EXPECT_NE(probes.at(0).id, other.start_round(report_, time_).probes.at(0).id);
  EXPECT_EQ(prober_.start_round(report_, time_).probes.at(0).id,
            (ProbeId{probes.at(0).id.path_id, 2}));
}

TEST_F(EdgeProberTest, PendingDirectiveChangesOnlyThePaths) {
  proto::EdgeDirective directive;
  directive.set_is_withdrawn(true);
  prober_.handle_directive(directive);
  directive.Clear();
  directive.set_is_pending(true);
  directive.add_paths();

  prober_.handle_directive(directive);

  EXPECT_TRUE(prober_.get_directive().is_withdrawn());
  EXPECT_EQ(prober_.get_directive().paths_size(), 1);
}

TEST_F(EdgeProberTest, IgnoresADeposedSchedulerWhileItsSuccessorAnswers) {
  proto::EdgeDirective directive;
  directive.set_scheduler_epoch(2);
  prober_.handle_directive(directive);
  directive.set_scheduler_epoch(1);
  directive.set_is_withdrawn(true);

  prober_.handle_directive(directive);
  EXPECT_FALSE(prober_.get_directive().is_withdrawn());

  run_rounds(prober_timings.edge_directive_lifetime / prober_timings.heartbeat_interval);
  prober_.handle_directive(directive);
  EXPECT_TRUE(prober_.get_directive().is_withdrawn());
}

TEST(EdgeInputTest, SeparatesRepliesFromTrafficAndBoundsThem) {
  EdgeInput input;
  const Bytes reply = make_probe_payload({7, 9});
  for (std::size_t count = 0; count <= EdgeInput::max_reply_count; ++count) {
    ASSERT_TRUE(input.record_datagram(reply));
  }
  EXPECT_EQ(input.replies, std::vector(EdgeInput::max_reply_count, ProbeId{7, 9}));
  EXPECT_FALSE(input.has_traffic);
  EXPECT_FALSE(input.record_datagram(ByteSpan(reply).first(reply.size() - 1)));
  EXPECT_TRUE(input.has_traffic);
}

}  // namespace
}  // namespace ipsecgw
