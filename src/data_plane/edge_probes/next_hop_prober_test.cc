#include "data_plane/edge_probes/next_hop_prober.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <thread>

#include "data_plane/packet_io/testing/private_network.h"
#include "data_plane/packet_io/udp_socket.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

class NextHopProberTest : public testing::Test {
 protected:
  NextHopProberTest() {
    PrivateNetwork::run_commands(R"(
        for index in 1 2 3; do
          ip link add out$index up type veth peer name in$index
          ip link set in$index up
          ip address add 10.$index.0.1/24 dev out$index
          ip address add fd00:$index::1/64 dev out$index nodad
          for router in 10.$index.0.2 fd00:$index::2; do
            ip neighbor add $router lladdr 02:00:00:00:00:02 dev out$index
          done
        done)");
    prober_.emplace(NextHopProber::open({{{"out1", "out2"}, {"out3"}}}).value());
  }

  // Returns the next hops toward responder once they are the expected ones, or after a timeout.
  std::set<std::string> wait_for_next_hops(const std::string& responder,
                                           const std::set<std::string>& expected_names) {
    proto::EdgeDirective directive;
    const IpAddress address = make_address(responder);
    *directive.add_paths()->mutable_responder() = to_proto(Endpoint{address});
    *directive.mutable_paths(0)->mutable_source() =
        to_proto(Endpoint{make_address(address.is_ipv4() ? "192.0.2.1" : "2001:db8::1")});
    for (const TimePoint deadline = Clock::now() + 20s;; std::this_thread::sleep_for(1ms)) {
      std::set<std::string> names;
      for (const auto& path : prober_->list_paths(directive.paths(), Clock::now())) {
        names.insert(path.via());
      }
      if (names == expected_names || Clock::now() > deadline) return names;
    }
  }

  void expect_next_hops(const std::string& responder, const std::set<std::string>& names) {
    EXPECT_EQ(wait_for_next_hops(responder, names), names) << responder;
  }

  PrivateNetwork network_;
  std::optional<NextHopProber> prober_;
};

TEST_F(NextHopProberTest, UsesEachResolvedRouterOfAMultipathRoute) {
  PrivateNetwork::run_commands(R"(
      ip route add default nexthop via 10.1.0.2 nexthop via 10.2.0.2
      ip -6 route add default nexthop via fd00:1::2 nexthop via fd00:2::2)");
  expect_next_hops("203.0.113.1", {"10.1.0.2 on out1", "10.2.0.2 on out2"});
  expect_next_hops("2001:db8:9::1", {"fd00:1::2 on out1", "fd00:2::2 on out2"});

  PrivateNetwork::run_commands("ip neighbor delete 10.1.0.2 dev out1");

  expect_next_hops("203.0.113.1", {"10.2.0.2 on out2"});
}

TEST_F(NextHopProberTest, MultipathRouteDoesNotHideTheOnlyRouterOfASpecificRoute) {
  PrivateNetwork::run_commands(R"(
      ip route add default nexthop via 10.1.0.2 nexthop via 10.2.0.2
      ip route add 10.8.0.0/16 via 10.1.0.2
      ip neighbor delete 10.1.0.2 dev out1)");

  expect_next_hops("203.0.113.1", {"10.2.0.2 on out2"});
  expect_next_hops("10.8.0.1", {"10.1.0.2 on out1"});
}

TEST_F(NextHopProberTest, IgnoresTheRouterOfADefaultRouteThatNoResponderUses) {
  PrivateNetwork::run_commands(R"(
      ip route add default via 10.1.0.2
      ip route add 203.0.113.0/24 nexthop via 10.1.0.2 nexthop via 10.2.0.2
      ip neighbor delete 10.1.0.2 dev out1)");

  expect_next_hops("203.0.113.1", {"10.2.0.2 on out2"});
}

TEST_F(NextHopProberTest, HasNoNextHopOnAnInterfaceOfTheOtherSide) {
  expect_next_hops("10.1.0.2", {"10.1.0.2 on out1"});
  expect_next_hops("10.3.0.2", {""});
  expect_next_hops("203.0.113.1", {""});
}

TEST_F(NextHopProberTest, RefusesAMissingInterfaceAndASmallMtuTowardVteps) {
  PrivateNetwork::run_commands("ip link set out3 mtu 1400");
  EXPECT_TRUE(check_outside_interfaces({{{"out3"}, {"out1", "lo"}}}, 1500));
  EXPECT_TRUE(check_outside_interfaces({{{}, {"out3"}}}, 1400));
  EXPECT_EQ(check_outside_interfaces({{{}, {"out3"}}}, 1401).error().field, "underlay_mtu");
  EXPECT_THAT(check_outside_interfaces({{{"wan9"}, {}}}, 1500).error().message,
              testing::HasSubstr("'wan9' of peer_interfaces"));
}

TEST_F(NextHopProberTest, SideHasAProblemOnlyWithoutAnyCarrier) {
  const OutsideInterfaces interfaces{{{"out1", "missing"}, {}}};
  EXPECT_EQ(find_interface_problem(interfaces), "");
  PrivateNetwork::run_commands("ip link set out1 down");
  EXPECT_EQ(find_interface_problem(interfaces),
            "none of peer_interfaces (out1, missing) has a carrier");
}

// The parameters are the node's address and the responder's.
using ProbeFrameTest = testing::TestWithParam<std::pair<const char*, const char*>>;

TEST_P(ProbeFrameTest, KernelAcceptsBothKindsOfProbe) {
  const auto [source_text, responder_text] = GetParam();
  const Endpoint source{make_address(source_text), 4500};
  const Endpoint responder{make_address(responder_text), 7};
  const PrivateNetwork responder_network;
  const FileDescriptor responder_namespace(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  DropCounters drops;
  const auto udp_socket =
      UdpSocket::open({.local_endpoint = responder, .is_transparent = true}, drops).value();
  const PrivateNetwork node_network;
  PrivateNetwork::run_commands(
      fmt::format(R"(
      ip link add out0 up type veth peer name in0 netns {0}
      ip address add {1}/24 dev out0 nodad
      nsenter --net={0} sh -ec "ip link set in0 up; ip address add {2}/24 dev in0 nodad")",
                  fmt::format("/proc/{}/fd/{}", getpid(), responder_namespace.get_value()),
                  source_text, responder_text));
  const auto icmp_socket = UdpSocket::open_icmp_echo({.local_endpoint = source}, drops).value();
  NextHopProber prober = NextHopProber::open({{{"out0"}, {}}}).value();
  proto::EdgeDirective directive;
  for (const Endpoint& target : {responder, Endpoint{responder.address, icmp_responder_port}}) {
    proto::EdgePath& path = *directive.add_paths();
    *path.mutable_source() = to_proto(source);
    *path.mutable_responder() = to_proto(target);
  }

  for (UdpSocket* socket : {udp_socket.get(), icmp_socket.get()}) {
    ReceivedBatch batch;
    for (const TimePoint deadline = Clock::now() + 20s; batch.datagrams.empty();) {
      ASSERT_LT(Clock::now(), deadline);
      for (const auto& path : prober.list_paths(directive.paths(), Clock::now())) {
        prober.send_probe({path, {7, 9}});
      }
      std::this_thread::sleep_for(10ms);
      batch = socket->receive_batch();
    }
    EXPECT_EQ(parse_probe_payload(batch.datagrams[0].payload.last(edge_probe_size)),
              (ProbeId{7, 9}));
  }
}

INSTANTIATE_TEST_SUITE_P(, ProbeFrameTest,
                         testing::Values(std::pair{"10.1.0.1", "10.1.0.2"},
                                         std::pair{"fd00::1", "fd00::2"}));

}  // namespace
}  // namespace ipsecgw
