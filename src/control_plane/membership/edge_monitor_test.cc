#include "control_plane/membership/edge_monitor.h"

#include <gmock/gmock.h>

#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LivenessTimings timings(300ms);

// Plays one side of machines that have one front end each, whose token is its index.
class EdgeMonitorTest : public testing::Test {
 protected:
  // Returns the machines that were withdrawn at any time.
  std::set<int> run_for(Duration duration) {
    std::set<int> withdrawn;
    for (const TimePoint end_time = loop_.get_time() + duration; loop_.get_time() < end_time;) {
      loop_.run_for(timings.heartbeat_interval);
      for (int index = 0; index < machine_count_; ++index) {
        const auto directive = monitor_->handle_report(make_report(index));
        if (directive) directives_[index] = *directive;
        if (directives_[index].has_failed_link()) withdrawn.insert(index);
      }
    }
    return withdrawn;
  }

  proto::EdgeReport make_report(int index) {
    proto::EdgeReport report;
    report.set_machine_address(std::to_string(index));
    report.set_token(index);
    report.set_is_ready(!unready_machines_.contains(index));
    report.set_has_overflow(flooded_machines_.contains(index));
    proto::EdgeSideReport& side = *report.add_sides();
    *side.mutable_probe_endpoint() = to_proto(Endpoint::parse("192.0.2.1:4500").value());
    side.set_has_traffic(busy_machines_.contains(index));
    for (int sender = 0; sender < machine_count_; ++sender) {
      for (const proto::EdgeProbeTarget& target : directives_[sender].targets()) {
        if (target.tokens(0) != report.token() || is_path_cut_(sender, index)) continue;
        side.add_prober_tokens(sender);
        probed_machines_.insert(index);
      }
    }
    side.set_has_received_probe(probed_machines_.contains(index));
    return report;
  }

  VirtualEventLoop loop_;
  std::unique_ptr<EdgeMonitor> monitor_ =
      std::make_unique<EdgeMonitor>(loop_, timings.failure_timeout);
  int machine_count_ = 2;
  std::function<bool(int sender, int receiver)> is_path_cut_ = [](int, int) { return false; };
  std::set<int> busy_machines_;
  std::set<int> flooded_machines_;
  std::set<int> unready_machines_;
  std::set<int> probed_machines_;
  std::map<int, proto::EdgeDirective> directives_;
};

TEST_F(EdgeMonitorTest, LocatesSeveralFaultsWithoutTraffic) {
  machine_count_ = 8;
  run_for(2s);
  is_path_cut_ = [](int sender, int receiver) { return sender == 2 || receiver == 3; };
  EXPECT_THAT(run_for(1s), ElementsAre(2, 3));
}

TEST_F(EdgeMonitorTest, PathBetweenTwoWorkingMachinesWithdrawsNeither) {
  machine_count_ = 3;
  busy_machines_ = {0};
  run_for(2s);
  is_path_cut_ = [](int sender, int receiver) { return sender + receiver == 1; };
  EXPECT_THAT(run_for(10s), IsEmpty());
}

TEST_F(EdgeMonitorTest, TrafficThatStopsWithdrawsNobody) {
  busy_machines_ = {0, 1};
  run_for(2s);
  busy_machines_ = {1};
  EXPECT_THAT(run_for(10s), IsEmpty());
}

TEST_F(EdgeMonitorTest, FloodThatDisplacesProbesWithdrawsNobody) {
  run_for(2s);
  busy_machines_ = flooded_machines_ = {0};
  is_path_cut_ = [](int /*sender*/, int receiver) { return receiver == 0; };
  EXPECT_THAT(run_for(10s), IsEmpty());
}

TEST_F(EdgeMonitorTest, MachineThatAFirewallHasAlwaysSeparatedStays) {
  machine_count_ = 3;
  busy_machines_ = {0, 1};
  is_path_cut_ = [](int sender, int receiver) { return sender == 2 || receiver == 2; };
  EXPECT_THAT(run_for(10s), IsEmpty());
}

TEST_F(EdgeMonitorTest, DeathOfAMachineWithdrawsNoOther) {
  machine_count_ = 3;
  run_for(2s);
  machine_count_ = 2;
  EXPECT_THAT(run_for(10s), IsEmpty());
}

TEST_F(EdgeMonitorTest, TrialFindsTrafficThatBeganAfterTheFault) {
  run_for(2s);
  is_path_cut_ = [](int /*sender*/, int receiver) { return receiver == 1; };
  EXPECT_THAT(run_for(timings.edge_trial_interval - 1s), IsEmpty());
  EXPECT_THAT(run_for(2s), ElementsAre(1));
  busy_machines_ = {0};
  EXPECT_THAT(run_for(1min), ElementsAre(1));
  EXPECT_THAT(run_for(timings.heartbeat_interval), ElementsAre(1));
}

TEST_F(EdgeMonitorTest, VerdictOutlastsSchedulerAndTrafficButNotTheLastOtherMachine) {
  busy_machines_ = {1};
  run_for(2s);
  is_path_cut_ = [](int sender, int /*receiver*/) { return sender == 0; };
  EXPECT_THAT(run_for(1s), ElementsAre(0));

  monitor_ = std::make_unique<EdgeMonitor>(loop_, timings.failure_timeout);
  for (int interval_index = 0; interval_index < 100; ++interval_index) {
    if (interval_index == 20) busy_machines_.clear();
    ASSERT_THAT(run_for(timings.heartbeat_interval), ElementsAre(0)) << interval_index;
  }

  unready_machines_ = {1};
  run_for(timings.failure_timeout);
  EXPECT_THAT(run_for(1s), IsEmpty());
}

}  // namespace
}  // namespace ipsecgw
