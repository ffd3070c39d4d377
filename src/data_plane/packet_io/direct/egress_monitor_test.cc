#include "data_plane/packet_io/direct/egress_monitor.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace ipsecgw
