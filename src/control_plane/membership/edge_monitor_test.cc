#include "control_plane/membership/edge_monitor.h"

#include <gmock/gmock.h>

#include <random>

#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr LivenessTimings edge_timings(300ms);

// Members 0 and 1 are front ends, of which the first receives every reply. The others are nodes.
// Each member probes two responders through two routers.
class EdgeMonitorTest : public testing::Test {
 protected:
  struct Probe {
    int member;
    int responder;
    int router;
    bool is_from_own_address = false;
  };

  void SetUp() override { ASSERT_THAT(run_for(2s), IsEmpty()); }

  // Returns the members that were withdrawn at any time.
  std::set<int> run_for(Duration duration) {
    std::set<int> members;
    for (const TimePoint end_time = loop_.get_time() + duration; loop_.get_time() < end_time;) {
      ++sequence_number_;
      for (int member = member_count_ - 1; member >= 0; --member) run_round(member);
      loop_.run_for(edge_timings.heartbeat_interval);
      members.merge(list_withdrawn_members());
    }
    return members;
  }

  std::set<int> list_withdrawn_members() const {
    std::set<int> members;
    for (const auto& [member, directive] : directives_) {
      if (directive.is_withdrawn()) members.insert(member);
    }
    return members;
  }

  void run_round(int member) {
    if (stopped_members_.contains(member)) return;
    const bool is_node = member >= 2;
    proto::EdgeReport report;
    report.set_group(is_node ? "" : "default");
    report.set_machine_address(std::to_string(member));
    report.set_is_ready(!unready_members_.contains(member));
    report.set_has_overflow(flooded_members_.contains(member));
    report.set_interface_problem(members_without_carrier_.contains(member) ? "no carrier" : "");
    report.set_interval_milliseconds(is_node ? 300 : 75);
    report.set_sequence_number(sequence_number_);
    report.set_holds_virtual_addresses(holder_ == member);
    report.set_is_relay_node(relay_nodes_.contains(member));
    for (int responder = 0; responder < 2 && !report.is_relay_node(); ++responder) {
      if (holder_ && !is_node)
        add_path({member, responder, 0, /*is_from_own_address=*/true}, report);
      for (int router = 0; router < 2; ++router) {
        if (!is_unresolved_({member, responder, router}))
          add_path({member, responder, router}, report);
      }
    }
    if (member == 0) report.mutable_replies()->Swap(replies_.mutable_replies());
    if (member == 0) replies_.Clear();
    // Nodes report in different rounds.
    if (is_node && (sequence_number_ + member) % 4 != 0) return;
    monitor_->handle_report({IncarnationId{1, static_cast<std::uint64_t>(member)},
                             is_node ? Role::node : Role::frontend, fmt::format("m{}", member)},
                            report);
  }

  void add_path(const Probe& probe, proto::EdgeReport& report) {
    proto::EdgePath& path = *report.add_paths();
    path.set_group("default");
    *path.mutable_source() = to_proto(Endpoint::parse("192.0.2.1:4500").value());
    *path.mutable_responder() =
        to_proto(Endpoint{IpAddress::parse(fmt::format("203.0.113.{}", probe.responder)).value()});
    path.set_via(fmt::format("router{}", probe.router));
    path.set_id(8 * probe.member + 2 * probe.responder + probe.router +
                (probe.is_from_own_address ? 4 : 0));
    if (probe.is_from_own_address) path.clear_source();
    if (is_dropped_(probe)) return;
    proto::EdgeReply& reply = *replies_.add_replies();
    reply.set_path_id(path.id());
    reply.set_sequence_number(sequence_number_);
  }

  void start_monitor() {
    monitor_.emplace(loop_, edge_timings.failure_timeout,
                     [this](const IncarnationId& member, const proto::EdgeDirective& directive) {
                       if (!directive.is_pending())
                         directives_[static_cast<int>(member.low)] = directive;
                     });
  }

  EdgeMonitorTest() { start_monitor(); }

  VirtualEventLoop loop_;
  std::optional<EdgeMonitor> monitor_;
  int member_count_ = 7;
  std::optional<int> holder_;  // If it is set, front ends also probe from their own addresses.
  std::uint64_t sequence_number_ = 0;
  proto::EdgeReport replies_;
  std::function<bool(const Probe&)> is_dropped_ = [](const Probe&) { return false; };
  std::function<bool(const Probe&)> is_unresolved_ = is_dropped_;
  std::set<int> stopped_members_;
  std::set<int> unready_members_;
  std::set<int> relay_nodes_;
  std::set<int> flooded_members_;
  std::set<int> members_without_carrier_;
  std::map<int, proto::EdgeDirective> directives_;  // The latest that were not pending.
};

TEST_F(EdgeMonitorTest, GivesNodesThePathsOfTheFrontends) {
  EXPECT_EQ(directives_.at(2).paths_size(), 2);
  EXPECT_EQ(directives_.at(0).paths_size(), 0);
  EXPECT_THAT(monitor_->list_problems(), IsEmpty());
}

// A responder behind each route that tunnels use shows a fault of that route alone.
TEST_F(EdgeMonitorTest, WithdrawsAMemberThatMissesOneResponderUntilTheRepair) {
  for (const int member : {1, 4}) {
    is_dropped_ = [&](const Probe& probe) {
      return probe.member == member && probe.responder == 1;
    };
    EXPECT_THAT(run_for(1100ms), ElementsAre(member));
    EXPECT_THAT(directives_.at(member).problem(), HasSubstr("203.0.113.1 of peer_responders"));
    EXPECT_THAT(monitor_->list_problems(),
                testing::Contains(HasSubstr(fmt::format("'m{}'", member))));

    is_dropped_ = [](const Probe&) { return false; };
    run_for(1100ms);
    EXPECT_THAT(run_for(2s), IsEmpty());
    EXPECT_THAT(monitor_->list_problems(), IsEmpty());
  }
}

TEST_F(EdgeMonitorTest, ReportsAResponderThatNobodyReachesAndWithdrawsNobody) {
  is_dropped_ = [](const Probe& probe) { return probe.responder == 0; };
  EXPECT_THAT(run_for(10s), IsEmpty());
  EXPECT_THAT(monitor_->list_problems(),
              testing::Contains("nodes 'm2', 'm3', 'm4' and 2 more: no reply from 203.0.113.0 of "
                                "peer_responders to probes from 192.0.2.1 through router0"));

  is_dropped_ = [](const Probe&) { return false; };
  EXPECT_THAT(run_for(2s), IsEmpty());
  EXPECT_THAT(monitor_->list_problems(), IsEmpty());
}

TEST_F(EdgeMonitorTest, WithdrawsNoNodeIfAllOfThemFail) {
  is_dropped_ = [](const Probe& probe) { return probe.member >= 2; };
  EXPECT_THAT(run_for(10s), IsEmpty());
  EXPECT_THAT(monitor_->list_problems(), testing::Not(IsEmpty()));

  is_dropped_ = [](const Probe& probe) { return probe.responder == probe.member % 2; };
  run_for(2s);
  EXPECT_THAT(run_for(5s), IsEmpty());
}

TEST_F(EdgeMonitorTest, NodesReturnWhenTheLastOneFailsToo) {
  is_dropped_ = [](const Probe& probe) { return probe.responder == 0 && probe.member > 4; };
  EXPECT_THAT(run_for(2s), ElementsAre(5, 6));
  is_dropped_ = [](const Probe& probe) { return probe.responder == 0 && probe.member >= 2; };
  run_for(4s);
  EXPECT_THAT(run_for(2s), IsEmpty());
}

TEST_F(EdgeMonitorTest, ShortLossOfAllRepliesReinstatesNobody) {
  is_dropped_ = [](const Probe& probe) { return probe.member == 3; };
  run_for(2s);
  is_dropped_ = [](const Probe&) { return true; };
  run_for(2s);
  EXPECT_THAT(list_withdrawn_members(), ElementsAre(3));
}

TEST_F(EdgeMonitorTest, DeadResponderDoesNotHideTheFaultOfOneMember) {
  is_dropped_ = [](const Probe& probe) { return probe.responder == 0; };
  run_for(5s);
  is_dropped_ = [](const Probe& probe) { return probe.responder == 0 || probe.member == 3; };
  EXPECT_THAT(run_for(1100ms), ElementsAre(3));
}

TEST_F(EdgeMonitorTest, FaultOfTheGroupAddressMovesTheVirtualAddressesOnce) {
  holder_ = 0;
  run_for(2s);
  is_dropped_ = [](const Probe& probe) { return !probe.is_from_own_address; };
  EXPECT_THAT(run_for(1s), ElementsAre(0));
  holder_ = 1;
  EXPECT_THAT(run_for(2s), ElementsAre(0));
  EXPECT_THAT(run_for(10s), IsEmpty());
}

TEST_F(EdgeMonitorTest, RelayNodesReplaceTheOnlyDirectNodeUnlessTheFrontendsFailToo) {
  relay_nodes_ = {2, 3, 4, 5};
  is_dropped_ = [](const Probe&) { return true; };
  EXPECT_THAT(run_for(3s), IsEmpty());
  is_dropped_ = [](const Probe& probe) { return probe.member == 6; };
  EXPECT_THAT(run_for(2s), ElementsAre(6));
}

TEST_F(EdgeMonitorTest, LostCarrierWithdrawsAMemberOnlyWhileAnotherHasOne) {
  members_without_carrier_ = {1};
  EXPECT_THAT(run_for(150ms), ElementsAre(1));
  members_without_carrier_ = {0, 1};
  run_for(150ms);
  EXPECT_THAT(run_for(2s), IsEmpty());
  EXPECT_THAT(monitor_->list_problems(), ElementsAre("front ends 'm0', 'm1': no carrier"));
}

TEST_F(EdgeMonitorTest, ReinstatesAFrontendWhenTheOtherIsUnreadyOrSilent) {
  is_dropped_ = [](const Probe& probe) { return probe.member == 0; };
  for (std::set<int>* members : {&unready_members_, &stopped_members_}) {
    EXPECT_THAT(run_for(1s), ElementsAre(0));
    *members = {1};
    run_for(edge_timings.failure_timeout + edge_timings.heartbeat_interval);
    EXPECT_THAT(run_for(2s), IsEmpty());
    members->clear();
  }
}

TEST_F(EdgeMonitorTest, MostNodesLeaveInStepsOfAMinority) {
  is_dropped_ = [](const Probe& probe) { return probe.member > 2; };
  unready_members_ = run_for(3s);
  EXPECT_EQ(unready_members_.size(), 2);
  unready_members_ = run_for(1s);
  EXPECT_EQ(unready_members_.size(), 3);
  EXPECT_THAT(run_for(1s), ElementsAre(3, 4, 5, 6));
}

TEST_F(EdgeMonitorTest, DeadRouterOfAMultipathRouteWithdrawsNobody) {
  is_dropped_ = [](const Probe& probe) { return probe.router == 1; };
  EXPECT_THAT(run_for(1s), IsEmpty());
  is_unresolved_ = [](const Probe& probe) { return probe.router == 1 && probe.member % 2 == 0; };
  EXPECT_THAT(run_for(1s), IsEmpty());
  is_unresolved_ = is_dropped_;
  EXPECT_THAT(run_for(5s), IsEmpty());
  EXPECT_THAT(monitor_->list_problems(), IsEmpty());
}

TEST_F(EdgeMonitorTest, RouterThatDropsThePacketsOfOneNodeWithdrawsIt) {
  is_dropped_ = [](const Probe& probe) { return probe.router == 1 && probe.member == 3; };
  EXPECT_THAT(run_for(4s), ElementsAre(3));
}

TEST_F(EdgeMonitorTest, RandomLossOfRepliesWithdrawsNoneOfManyNodes) {
  member_count_ = 60;
  std::mt19937 random(1);
  for (const unsigned loss_percent : {5U, 20U, 50U, 80U, 95U}) {
    is_dropped_ = [&](const Probe&) { return random() % 100 < loss_percent; };
    EXPECT_THAT(run_for(10s), IsEmpty()) << loss_percent;
  }
}

TEST_F(EdgeMonitorTest, FloodedFrontendIsNotWithdrawnForMissingReplies) {
  flooded_members_ = {1};
  is_dropped_ = [](const Probe& probe) { return probe.member == 1; };
  EXPECT_THAT(run_for(5s), IsEmpty());
  flooded_members_.clear();
  EXPECT_THAT(run_for(1s), ElementsAre(1));
}

TEST_F(EdgeMonitorTest, StallsWithdrawNobody) {
  for (const int member : {0, 1, 3}) {
    stopped_members_ = {member};
    EXPECT_THAT(run_for(2s), IsEmpty());
    stopped_members_.clear();
    EXPECT_THAT(run_for(2s), IsEmpty());
  }
}

TEST_F(EdgeMonitorTest, NewNodeGetsNoVerdictBeforeItsProbesHaveAResult) {
  is_dropped_ = [](const Probe& probe) { return probe.member == 8; };
  member_count_ = 9;
  unready_members_ = {7, 8};
  run_for(600ms);
  EXPECT_FALSE(directives_.at(7).is_withdrawn());
  EXPECT_FALSE(directives_.contains(8));
  EXPECT_THAT(run_for(1s), ElementsAre(8));
}

TEST_F(EdgeMonitorTest, NewMonitorKeepsAFailedMemberWithdrawn) {
  is_dropped_ = [](const Probe& probe) { return probe.member == 1 || probe.member == 4; };
  run_for(2s);
  start_monitor();
  for (int round = 0; round < 40; ++round) {
    run_for(edge_timings.heartbeat_interval);
    ASSERT_THAT(list_withdrawn_members(), ElementsAre(1, 4)) << round;
  }
}

}  // namespace
}  // namespace ipsecgw
