#include "data_plane/packet_io/direct/egress_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <boost/asio/io_context.hpp>

#include "data_plane/packet_io/testing/private_network.h"
#include "shared/common/asio_event_loop.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class EgressMonitorTest : public testing::Test {
 protected:
  EgressMonitorTest() {
    PrivateNetwork::run_commands(R"(
        for index in 1 2; do
          ip link add out$index up type veth peer name in$index
          ip link set in$index up
          ip address add 10.$index.0.1/24 dev out$index
          ip neighbor add 10.$index.0.2 lladdr 02:00:00:00:00:02 dev out$index
        done
        ip route add default via 10.1.0.2)");
  }

  void start_monitor(std::vector<IpAddress> addresses) {
    monitor_ =
        EgressMonitor::start(loop_, std::move(addresses), [this](const std::string& problem) {
          problem_ = problem;
        }).value();
  }

  bool wait_for_problem(const testing::Matcher<std::string>& matcher) {
    const TimePoint deadline = Clock::now() + 20s;
    while (!matcher.Matches(problem_) && Clock::now() < deadline) {
      loop_.get_io_context().run_one_until(deadline);
    }
    return matcher.Matches(problem_);
  }

  // Fails 10.1.0.2, and then a router without an alternative. The problem names the first that
  // counts as failed.
  bool is_first_router_required() {
    PrivateNetwork::run_commands("ip neighbor add 10.2.0.9 lladdr 02:00:00:00:00:09 dev out2");
    start_monitor({make_address("10.1.0.2"), make_address("10.2.0.9")});
    EXPECT_TRUE(wait_for_problem(IsEmpty())) << problem_;
    PrivateNetwork::run_commands(R"(
        ip neighbor delete 10.1.0.2 dev out1
        ip neighbor delete 10.2.0.9 dev out2)");
    EXPECT_TRUE(wait_for_problem(HasSubstr("no reachable next hop")));
    return problem_.starts_with("10.1.0.2");
  }

  PrivateNetwork network_;
  AsioEventLoop loop_;
  std::string problem_ = "not reported";
  std::unique_ptr<EgressMonitor> monitor_;
};

TEST_F(EgressMonitorTest, FollowsTheCarrierTheRouteAndTheNextHopOfTheDefaultRoute) {
  start_monitor({});
  ASSERT_TRUE(wait_for_problem(IsEmpty()));
  for (const auto& [fault, repair] : std::map<std::string, std::string>{
           {"ip link set in1 down", "ip link set in1 up"},
           {"ip route delete default", "ip route add default via 10.1.0.2"},
           {"ip neighbor delete 10.1.0.2 dev out1",
            "ip neighbor replace 10.1.0.2 lladdr 02:00:00:00:00:02 dev out1"}}) {
    PrivateNetwork::run_commands(fault);
    EXPECT_TRUE(wait_for_problem(HasSubstr("no default route"))) << fault;
    PrivateNetwork::run_commands(repair);
    EXPECT_TRUE(wait_for_problem(IsEmpty())) << repair;
  }
}

TEST_F(EgressMonitorTest, RequiresEveryCheckedAddressAndNoDefaultRoute) {
  PrivateNetwork::run_commands("ip route delete default");
  start_monitor({make_address("10.1.0.2"), make_address("10.2.0.2")});
  ASSERT_TRUE(wait_for_problem(IsEmpty()));

  PrivateNetwork::run_commands("ip link set in2 down");

  EXPECT_TRUE(wait_for_problem(HasSubstr("10.2.0.2")));
}

TEST_F(EgressMonitorTest, RouterOfAMultipathRouteNeedNotWorkWhileAnotherDoes) {
  PrivateNetwork::run_commands(R"(
      ip route replace default nexthop via 10.1.0.2 nexthop via 10.2.0.2
      ip neighbor add 10.2.0.3 lladdr 02:00:00:00:00:03 dev out2
      ip route add 10.8.0.0/16 nexthop via 10.2.0.2 nexthop via 10.2.0.3
      ip route add 10.9.0.0/16 nexthop via 10.2.0.4 nexthop via 10.2.0.3
      ip route add 10.10.0.0/16 via 10.1.0.2)");
  start_monitor({make_address("10.1.0.2"), make_address("10.2.0.3")});
  ASSERT_TRUE(wait_for_problem(IsEmpty()));

  PrivateNetwork::run_commands(R"(
      ip neighbor delete 10.1.0.2 dev out1
      ip neighbor delete 10.2.0.3 dev out2)");
  // The problem names the first failed address. The second's routes share no other router, and the
  // first's single-path route is irrelevant.
  EXPECT_TRUE(wait_for_problem(HasSubstr("10.2.0.3"))) << problem_;

  PrivateNetwork::run_commands("ip neighbor delete 10.2.0.2 dev out2");
  EXPECT_TRUE(wait_for_problem(HasSubstr("10.1.0.2"))) << problem_;
}

TEST_F(EgressMonitorTest, OnlyRouterOfTheDefaultRouteHasNoAlternative) {
  PrivateNetwork::run_commands(
      "ip route add 10.8.0.0/16 nexthop via 10.1.0.2 nexthop via 10.2.0.2");
  EXPECT_TRUE(is_first_router_required());
}

TEST_F(EgressMonitorTest, DefaultRouteThatIsNotInUseRequiresNoRouter) {
  PrivateNetwork::run_commands(R"(
      ip route replace default nexthop via 10.1.0.2 nexthop via 10.2.0.2
      ip route add default via 10.1.0.2 metric 500
      ip route add default via 10.1.0.2 table 7)");
  EXPECT_FALSE(is_first_router_required());
}

TEST_F(EgressMonitorTest, KnownIssueMultipathRouteHidesTheOnlyRouterOfASpecificRoute) {
  PrivateNetwork::run_commands(R"(
      ip route replace default nexthop via 10.1.0.2 nexthop via 10.2.0.2
      ip route add 10.8.0.0/16 via 10.1.0.2)");
  const bool is_required = is_first_router_required();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_required), "is_required");
}

TEST_F(EgressMonitorTest, KnownIssueOnlyRouterOfADefaultRouteThatNoTunnelUsesIsRequired) {
  PrivateNetwork::run_commands(
      "ip route add 203.0.113.0/24 nexthop via 10.1.0.2 nexthop via 10.2.0.2");
  const bool is_required = is_first_router_required();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_required), "is_required");
}

TEST_F(EgressMonitorTest, AlternativeCountsAgainWhenItsRouteReturns) {
  PrivateNetwork::run_commands(
      "ip route replace default nexthop via 10.1.0.2 nexthop via 10.2.0.2");
  start_monitor({make_address("10.1.0.2"), make_address("10.2.0.2")});
  ASSERT_TRUE(wait_for_problem(IsEmpty()));

  PrivateNetwork::run_commands(R"(
      ip neighbor delete 10.1.0.2 dev out1
      ip route add 10.8.0.0/16 via 10.2.0.9
      ip route delete default)");
  ASSERT_TRUE(wait_for_problem(HasSubstr("10.1.0.2"))) << problem_;

  PrivateNetwork::run_commands("ip route add default via 10.2.0.2");
  EXPECT_TRUE(wait_for_problem(IsEmpty())) << problem_;
}

}  // namespace
}  // namespace ipsecgw
