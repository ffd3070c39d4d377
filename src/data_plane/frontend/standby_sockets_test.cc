#include "data_plane/frontend/standby_sockets.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "data_plane/packet_io/testing/private_network.h"

namespace ipsecgw {
namespace {

class StandbySocketsTest : public testing::Test {
 protected:
  StandbySocketsTest() {
    PrivateNetwork::run_commands(R"(
        ip link add wan0 type veth peer wan1
        ip link add vtep0 type veth peer vtep1
        for link in wan0 wan1 vtep0 vtep1; do ip link set $link up; done
        ip address add 192.0.2.14/24 dev wan0
        ip address add 198.51.100.14/24 dev vtep0
        ip route add default via 192.0.2.254)");
  }

  // Runs commands, and returns where the tenant side then receives probes.
  std::string observe_tenant_endpoint(const std::string& commands) {
    PrivateNetwork::run_commands(commands);
    FrontendPolicy::Observation observation;
    sockets_.update_observation(observation);
    has_lost_link_ = observation.has_lost_link;
    const std::optional<Endpoint>& endpoint = observation.probe_endpoints[tenant_side_index];
    return endpoint ? endpoint->to_string() : "none";
  }

  void send_tenant_probe(const std::string& destination) {
    proto::EdgeProbeTarget target;
    target.add_tokens(make_probe_token(IncarnationId{}));
    sockets_.send_probe({tenant_side_index, Endpoint::parse(destination).value(),
                         make_edge_probe(7, target).payload});
  }

  PrivateNetwork network_;
  StandbySockets sockets_{
      IncarnationId{},
      {Endpoint::parse("192.0.2.1:4500").value(), Endpoint::parse("198.51.100.1:4789").value()},
      RouteNetlink::open(/*reports_changes=*/false).value()};
  bool has_lost_link_ = false;
};

TEST_F(StandbySocketsTest, SocketMovesToARepairedLinkAndStaysThere) {
  EXPECT_EQ(observe_tenant_endpoint("ip link set vtep0 down"), "192.0.2.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("ip link set vtep0 up"), "198.51.100.14:4789");
  send_tenant_probe("198.51.100.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("true"), "198.51.100.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("ip link set vtep0 down"), "198.51.100.14:4789");
}

TEST_F(StandbySocketsTest, SocketReturnsToALinkWhoseSubnetLacksTheVirtualAddress) {
  EXPECT_EQ(observe_tenant_endpoint(R"(
                ip address flush dev vtep0
                ip address add 10.0.0.14/24 dev vtep0
                ip link set vtep0 down)"),
            "192.0.2.14:4789");
  send_tenant_probe("192.0.2.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("true"), "192.0.2.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("ip link set vtep0 up; ip route add 198.51.100.1/32 dev vtep0"),
            "10.0.0.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("ip link set vtep0 down"), "10.0.0.14:4789");
}

TEST_F(StandbySocketsTest, SocketReturnsToALinkThatReachesTheVirtualAddressThroughAGateway) {
  const std::string add_route = "ip route add 198.51.100.1/32 via 10.0.0.254";
  EXPECT_EQ(observe_tenant_endpoint(
                "ip address flush dev vtep0; ip address add 10.0.0.14/24 dev vtep0; " + add_route),
            "10.0.0.14:4789");
  EXPECT_FALSE(has_lost_link_);
  EXPECT_EQ(observe_tenant_endpoint("ip link set vtep0 down"), "192.0.2.14:4789");
  send_tenant_probe("192.0.2.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("true"), "192.0.2.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("ip link set vtep0 up; " + add_route), "10.0.0.14:4789");
  EXPECT_FALSE(has_lost_link_);
}

TEST_F(StandbySocketsTest, SocketStaysOnAFailedLinkThatBothSidesUse) {
  EXPECT_EQ(observe_tenant_endpoint(R"(
                ip route add 198.51.100.1/32 dev wan0
                ip route add default via 198.51.100.254 metric 9)"),
            "192.0.2.14:4789");
  send_tenant_probe("192.0.2.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("true"), "192.0.2.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("ip link set wan0 down"), "192.0.2.14:4789");
}

TEST_F(StandbySocketsTest, SocketWithoutAProbeStaysOnItsFailedLink) {
  EXPECT_EQ(observe_tenant_endpoint("true"), "198.51.100.14:4789");
  EXPECT_FALSE(has_lost_link_);
  EXPECT_EQ(observe_tenant_endpoint("ip link set vtep0 down"), "198.51.100.14:4789");
  EXPECT_TRUE(has_lost_link_);
  EXPECT_EQ(observe_tenant_endpoint("ip link set vtep0 up"), "198.51.100.14:4789");
  EXPECT_FALSE(has_lost_link_);
}

// Network managers remove the addresses of a link without a carrier.
TEST_F(StandbySocketsTest, SocketStaysOnALinkThatLosesItsAddress) {
  EXPECT_EQ(observe_tenant_endpoint("true"), "198.51.100.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("ip address flush dev vtep0"), "198.51.100.14:4789");
  EXPECT_TRUE(has_lost_link_);
  EXPECT_EQ(observe_tenant_endpoint("ip address add 198.51.100.14/24 dev vtep0"),
            "198.51.100.14:4789");
  EXPECT_FALSE(has_lost_link_);
}

// During IPv6 duplicate address detection, the route of a link has another link's source address.
TEST_F(StandbySocketsTest, SocketFollowsTheSourceAddressOfItsLink) {
  EXPECT_EQ(observe_tenant_endpoint(R"(
                ip address add 10.9.0.14/32 dev lo
                ip route add 198.51.100.1/32 dev vtep0 src 10.9.0.14)"),
            "10.9.0.14:4789");
  send_tenant_probe("10.9.0.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("true"), "10.9.0.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("ip route delete 198.51.100.1/32"), "198.51.100.14:4789");
}

// The route of a link whose IPv6 address is deprecated has another link's source address too.
TEST_F(StandbySocketsTest, KnownIssueSocketFollowsASourceAddressOfAnotherLink) {
  EXPECT_EQ(observe_tenant_endpoint("true"), "198.51.100.14:4789");
  send_tenant_probe("198.51.100.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("true"), "198.51.100.14:4789");

  const std::string endpoint = observe_tenant_endpoint(R"(
      ip address add 10.9.0.14/32 dev lo
      ip route add 198.51.100.1/32 dev vtep0 src 10.9.0.14)");

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(endpoint, "198.51.100.14:4789"), "10.9.0.14:4789");
}

TEST_F(StandbySocketsTest, FormerHolderOpensItsSocketOnItsFailedLink) {
  EXPECT_EQ(observe_tenant_endpoint("true"), "198.51.100.14:4789");
  EXPECT_EQ(observe_tenant_endpoint("ip address add 192.0.2.1/32 dev wan0"), "none");
  EXPECT_EQ(
      observe_tenant_endpoint("ip link set vtep0 down; ip address delete 192.0.2.1/32 dev wan0"),
      "198.51.100.14:4789");
  EXPECT_TRUE(has_lost_link_);
}

// Probes can then pass through the other link, so the machine counts as healthy.
TEST_F(StandbySocketsTest, KnownIssueLinkThatNeverHadAnOnLinkRouteIsNotIdentified) {
  const std::string endpoint = observe_tenant_endpoint("ip link set vtep0 down");

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(endpoint, "198.51.100.14:4789"), "192.0.2.14:4789");
}

TEST_F(StandbySocketsTest, SocketAvoidsTheVirtualAddressThatIsRemovedLast) {
  EXPECT_EQ(observe_tenant_endpoint("ip address add 198.51.100.1/32 dev vtep0"), "none");
  EXPECT_EQ(observe_tenant_endpoint("ip address delete 198.51.100.1/32 dev vtep0"),
            "198.51.100.14:4789");
}

TEST_F(StandbySocketsTest, SocketFollowsAChangeOfTheMachinesAddress) {
  EXPECT_EQ(observe_tenant_endpoint("true"), "198.51.100.14:4789");
  EXPECT_EQ(observe_tenant_endpoint(
                "ip address flush dev vtep0; ip address add 198.51.100.200/24 dev vtep0"),
            "198.51.100.200:4789");
}

}  // namespace
}  // namespace ipsecgw
