#include "data_plane/frontend/probe_sockets.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <thread>

#include "data_plane/packet_io/testing/private_network.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

// A VRRP backup whose default routes use its internal link. Its router answers ping on both links.
class ProbeSocketsTest : public testing::Test {
 protected:
  ProbeSocketsTest() {
    PrivateNetwork::run_commands("sysctl -qw net.ipv6.conf.default.accept_dad=0");
    const FileDescriptor router(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    machine_.emplace();
    const std::string router_path = fmt::format("/proc/{}/fd/{}", getpid(), router.get_value());
    PrivateNetwork::run_commands(fmt::format(R"(
        sysctl -qw net.ipv6.conf.default.accept_dad=0
        for link in wan0:1 internal0:2; do
          name=${{link%:*}} subnet=${{link#*:}}
          ip link add $name up type veth peer name $name netns {0}
          ip address add 10.$subnet.0.11/24 dev $name
          ip address add fd00:$subnet::11/64 dev $name
          nsenter --net={0} sh -ec "ip link set $name up
            ip address add 10.$subnet.0.2/24 dev $name
            ip address add fd00:$subnet::2/64 dev $name"
        done
        ip route add default via 10.2.0.2
        ip route add default via fd00:2::2)",
                                             router_path));
  }

  void open_sockets(const std::string& virtual_endpoint, const std::string& responder,
                    bool is_virtual = true) {
    config_ = {.nat_t_endpoint = make_endpoint(virtual_endpoint),
               .has_virtual_addresses = is_virtual,
               .interface_names = {{{"wan0"}, {}}},
               .responders = {{{Endpoint{make_address(responder)}}, {}}}};
    proto::FrontendGroupRecord group;
    *group.mutable_nat_t_endpoint() = to_proto(config_.nat_t_endpoint);
    sockets_ = ProbeSockets::open(config_, group).value();
  }

  // Probes until a reply arrives, and returns the interface of its path.
  std::string wait_for_reply() {
    std::vector<proto::EdgePath> paths;
    for (const TimePoint deadline = Clock::now() + 20s; Clock::now() < deadline;) {
      FrontendPolicy::Observation observation;
      sockets_->update_observation(observation, Clock::now());
      const std::vector<ProbeId>& replies = observation.input.replies;
      if (!replies.empty()) return paths.at(replies.front().path_id).via();
      for (const proto::EdgePath& path : observation.paths) {
        EXPECT_TRUE(sockets_->send_probe({path, {.path_id = paths.size()}}));
        paths.push_back(path);
      }
      std::this_thread::sleep_for(10ms);
    }
    return "no reply";
  }

  // Returns whether no injected reply arrives before the timeout.
  bool is_injected_reply_filtered() {
    for (const TimePoint deadline = Clock::now() + 20s; Clock::now() < deadline;) {
      FrontendPolicy::Observation observation;
      sockets_->update_observation(observation, Clock::now());
      if (!observation.input.replies.empty()) return false;
      for (const proto::EdgePath& path : observation.paths) {
        if (path.is_injected()) std::ignore = sockets_->send_probe({path});
      }
      std::this_thread::sleep_for(10ms);
    }
    return true;
  }

  PrivateNetwork router_;
  std::optional<PrivateNetwork> machine_;
  EdgeConfig config_;
  std::unique_ptr<ProbeSockets> sockets_;
};

TEST_F(ProbeSocketsTest, VrrpBackupGetsRepliesOnItsOwnAddress) {
  open_sockets("10.1.0.1:4500", "10.1.0.2");
  EXPECT_EQ(wait_for_reply(), "wan0");
}

TEST_F(ProbeSocketsTest, InjectedIpv6ReplyArrives) {
  PrivateNetwork::run_commands("ip link set lo up; ip address add fd00:9::1/128 dev lo");
  open_sockets("[fd00:9::1]:4500", "fd00:1::2", /*is_virtual=*/false);
  EXPECT_FALSE(is_injected_reply_filtered());
}

TEST_F(ProbeSocketsTest, KnownIssueIpv6FilterOnOneInterfaceIsNotFound) {
  PrivateNetwork::run_commands(R"(
      ip link set lo up
      ip address add fd00:9::1/128 dev lo
      nft add table ip6 edge
      nft 'add chain ip6 edge input { type filter hook input priority 0 ; }'
      nft add rule ip6 edge input iifname wan0 ip6 daddr fd00:9::1 drop)");
  open_sockets("[fd00:9::1]:4500", "fd00:1::2", /*is_virtual=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_injected_reply_filtered()), "is_injected_reply_filtered");
}

// The router has no route to 10.9.0.14, so a probe from that address gets no reply.
TEST_F(ProbeSocketsTest, SourceAddressOfAnotherLinkInARouteIsIgnored) {
  PrivateNetwork::run_commands(R"(
      ip address add 10.9.0.14/32 dev lo
      ip route add 10.1.0.2/32 dev wan0 src 10.9.0.14)");
  open_sockets("10.1.0.1:4500", "10.1.0.2");
  EXPECT_EQ(wait_for_reply(), "wan0");
}

TEST_F(ProbeSocketsTest, DeprecatedAddressOfTheNamedInterfaceRemainsTheSource) {
  PrivateNetwork::run_commands("ip address change fd00:1::11/64 dev wan0 preferred_lft 0");
  open_sockets("[fd00:1::1]:4500", "fd00:1::2");
  EXPECT_EQ(wait_for_reply(), "wan0");
}

TEST_F(ProbeSocketsTest, FollowsTheAddressOfTheNamedInterface) {
  PrivateNetwork::run_commands("ip -4 address flush dev wan0");
  open_sockets("10.1.0.1:4500", "10.1.0.2");
  PrivateNetwork::run_commands("ip address add 10.1.0.12/24 dev wan0");
  EXPECT_EQ(wait_for_reply(), "wan0");
}

TEST_F(ProbeSocketsTest, InterfaceThatIsDownAtTheStartIsNotReplacedByTheDefaultRoute) {
  PrivateNetwork::run_commands("ip link set wan0 down");
  open_sockets("10.1.0.1:4500", "10.1.0.2");
  FrontendPolicy::Observation observation;

  sockets_->update_observation(observation, Clock::now());

  ASSERT_EQ(observation.paths.size(), 1);
  EXPECT_TRUE(observation.paths[0].has_source());
  EXPECT_THAT(find_interface_problem(config_.interface_names), testing::HasSubstr("wan0"));
  PrivateNetwork::run_commands("ip link set wan0 up");
  EXPECT_EQ(wait_for_reply(), "wan0");
}

}  // namespace
}  // namespace ipsecgw
