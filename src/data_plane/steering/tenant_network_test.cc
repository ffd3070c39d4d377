#include "data_plane/steering/tenant_network.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

using ::testing::Each;

constexpr int flow_count = 3000;

class SharedPrefixTest : public ::testing::Test {
 protected:
  void add_route(TunnelIndex index, std::uint32_t priority) {
    network_.add_route(prefix_, index, {.priority = priority});
  }
  void withdraw_route(TunnelIndex index, std::uint32_t priority) {
    network_.remove_route(prefix_, index);
    network_.add_route(prefix_, index, {.is_withdrawn = true, .priority = priority});
  }
  // Returns the tunnel of each of flow_count flows that differ only in their source port.
  [[nodiscard]] std::vector<TunnelIndex> route_flows(bool is_fragment = false) const {
    std::vector<TunnelIndex> tunnels;
    for (std::uint16_t port = 0; port < flow_count; ++port) {
      const IpPacketInfo packet{
          .destination = prefix_.address, .is_fragment = is_fragment, .source_port = port};
      tunnels.push_back(network_.find_tunnel(packet).value_or(0));
    }
    return tunnels;
  }

  const IpPrefix prefix_ = IpPrefix::parse("10.1.0.0/24").value();
  TenantNetwork network_;
};

TEST_F(SharedPrefixTest, UsesTheLowestPriorityThatIsNotWithdrawn) {
  add_route(1, 10);
  add_route(2, 20);
  EXPECT_THAT(route_flows(), Each(1U));

  withdraw_route(1, 10);
  EXPECT_THAT(route_flows(), Each(2U));
  withdraw_route(2, 20);
  EXPECT_THAT(route_flows(), Each(1U));

  network_.remove_route(prefix_, 1);
  EXPECT_THAT(route_flows(), Each(2U));
  network_.remove_route(prefix_, 2);
  EXPECT_FALSE(network_.has_routes());
}

TEST_F(SharedPrefixTest, SpreadsFlowsEvenlyAndMovesOnlyThoseOfAWithdrawnTunnel) {
  for (const TunnelIndex index : {1, 2, 3}) add_route(index, 10);
  const std::vector<TunnelIndex> original = route_flows();
  for (const TunnelIndex index : {1, 2, 3}) EXPECT_GT(std::ranges::count(original, index), 900);

  withdraw_route(2, 10);

  const std::vector<TunnelIndex> current = route_flows();
  for (int flow = 0; flow < flow_count; ++flow) {
    ASSERT_EQ(current[flow] != original[flow], original[flow] == 2) << "flow=" << flow;
  }
}

TEST_F(SharedPrefixTest, IgnoresThePortsOfFragments) {
  add_route(1, 10);
  add_route(2, 10);

  const std::vector<TunnelIndex> tunnels = route_flows(/*is_fragment=*/true);

  EXPECT_THAT(tunnels, Each(tunnels.front()));
}

}  // namespace
}  // namespace ipsecgw
