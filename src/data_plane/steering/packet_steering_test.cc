#include "data_plane/steering/packet_steering.h"

#include <random>

#include "data_plane/steering/testing/forwarder_fixture.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

using ::testing::Each;

constexpr int flow_count = 3000;
constexpr Vni vni = 300;

class PacketSteeringTest : public ForwarderFixture {
 protected:
  PacketSteeringTest() {
    proto::SteeringUpdate update = make_next_update();
    *update.add_networks() = make_network_record(vni, "198.51.100.2:4789");
    apply_update(update);
  }

  void set_route(TunnelIndex index, std::uint32_t priority, bool is_withdrawn = false,
                 std::string_view prefix = "10.1.0.0/24") {
    proto::SteeringUpdate update = make_next_update();
    auto& tunnel = add_tunnel(update, make_tunnel_target(index, 1, workers_[0].id), vni, prefix);
    tunnel.set_route_priority(priority);
    tunnel.set_is_withdrawn(is_withdrawn);
    apply_update(update);
  }
  void withdraw_route(TunnelIndex index, std::uint32_t priority) {
    set_route(index, priority, /*is_withdrawn=*/true);
  }
  void remove_tunnel(TunnelIndex index) {
    proto::SteeringUpdate update = make_next_update();
    update.add_removed_tunnel_indexes(index);
    apply_update(update);
  }

  // Returns zero if there is no route.
  [[nodiscard]] TunnelIndex route_packet(ByteSpan ip_packet) const {
    const EtherType type = ip_packet[0] >> 4U == 4 ? EtherType::ipv4 : EtherType::ipv6;
    const Bytes payload = make_vxlan_datagram({.vni = vni, .ether_type = type}, ip_packet);
    SteeringPacket packet = make_steering_packet(make_address("198.51.100.2"), payload, true);
    const SteeringVerdict verdict = select_tunnel(forwarder_.get_table(), payload, packet);
    EXPECT_EQ(verdict, packet.tunnel_index != 0 ? verdict_accepted : verdict_no_route);
    return packet.tunnel_index;
  }

  // Returns the tunnel of each of flow_count flows that differ only in their source port.
  [[nodiscard]] std::vector<TunnelIndex> route_flows(bool is_fragment = false) const {
    Bytes packet = make_udp_packet("10.2.0.1:1", "10.1.0.1:1");
    if (is_fragment)
      write_big_endian(&packet[ipv4_fragment_field_offset], ipv4_more_fragments_flag);
    std::vector<TunnelIndex> tunnels;
    for (std::uint16_t port = 0; port < flow_count; ++port) {
      write_big_endian(&packet[ipv4_header_size], port);
      tunnels.push_back(route_packet(packet));
    }
    return tunnels;
  }
};

TEST_F(PacketSteeringTest, UsesTheLowestPriorityThatIsNotWithdrawn) {
  set_route(1, 10);
  set_route(2, 20);
  EXPECT_THAT(route_flows(), Each(1U));

  withdraw_route(1, 10);
  EXPECT_THAT(route_flows(), Each(2U));
  withdraw_route(2, 20);
  EXPECT_THAT(route_flows(), Each(1U));

  remove_tunnel(1);
  EXPECT_THAT(route_flows(), Each(2U));
  remove_tunnel(2);
  EXPECT_THAT(route_flows(), Each(0U));
  EXPECT_FALSE(forwarder_.get_table().find_network(vni)->has_routes());
}

TEST_F(PacketSteeringTest, SpreadsFlowsEvenlyAndMovesOnlyThoseOfAWithdrawnTunnel) {
  for (const TunnelIndex index : {1, 2, 3}) set_route(index, 10);
  const std::vector<TunnelIndex> original = route_flows();
  for (const TunnelIndex index : {1, 2, 3}) EXPECT_GT(std::ranges::count(original, index), 900);

  withdraw_route(2, 10);

  const std::vector<TunnelIndex> current = route_flows();
  for (int flow = 0; flow < flow_count; ++flow) {
    ASSERT_EQ(current[flow] != original[flow], original[flow] == 2) << "flow=" << flow;
  }
}

TEST_F(PacketSteeringTest, IgnoresThePortsOfFragments) {
  set_route(1, 10);
  set_route(2, 10);

  const std::vector<TunnelIndex> tunnels = route_flows(/*is_fragment=*/true);

  EXPECT_THAT(tunnels, Each(tunnels.front()));
}

TEST_F(PacketSteeringTest, HashesFlowsAsRelease020) {
  for (const TunnelIndex index : {1, 2}) set_route(index, 10);
  for (const TunnelIndex index : {3, 4}) set_route(index, 10, false, "2001:db8::/32");
  for (std::uint64_t port = 1; port < 100; ++port) {
    const bool is_ipv4 = port % 2 == 0;
    const Bytes packet =
        is_ipv4 ? make_udp_packet("10.2.0.1:7", fmt::format("10.1.0.1:{}", port))
                : make_udp_packet("[fd00::1]:7", fmt::format("[2001:db8::1]:{}", port));
    std::uint64_t hash = (std::uint64_t{ip_protocol_udp} << 16U | 7U) << 16U | port;
    for (std::size_t offset = is_ipv4 ? 12 : 8; offset < (is_ipv4 ? 20 : 40); offset += 4) {
      hash = mix_bits(hash) ^ read_big_endian<std::uint32_t>(&packet[offset]);
    }
    const auto get_weight = [&](TunnelIndex index) { return mix_bits(mix_bits(hash) ^ index); };
    const TunnelIndex first = is_ipv4 ? 1 : 3;
    EXPECT_EQ(route_packet(packet), std::ranges::max(first, first + 1, {}, get_weight));
  }
}

TEST_F(PacketSteeringTest, FindsTheLongestPrefixWhileRoutesChange) {
  std::mt19937 random(1);
  const auto draw_address = [&] {
    Bytes bytes(random() % 2 == 0 ? IpAddress::ipv4_size : IpAddress::ipv6_size, 0x55);
    bytes[random() % bytes.size()] ^= static_cast<std::uint8_t>(1U << random() % 8);
    return IpAddress::from_bytes(bytes).value();
  };
  std::map<IpPrefix, TunnelIndex> routes;
  for (TunnelIndex index = 1; index < 1000; ++index) {
    const IpAddress address = draw_address();
    const auto length = static_cast<std::uint8_t>(random() % (address.get_bit_count() + 1));
    const IpPrefix prefix{address.fill_host_bits(length, false), length};
    // The table grows and empties in turn.
    if (index / 50 % 2 == 0) {
      if (routes.emplace(prefix, index).second) set_route(index, 0, false, prefix.to_string());
    } else if (!routes.empty()) {
      const auto position = static_cast<std::ptrdiff_t>(random() % routes.size());
      remove_tunnel(routes.extract(std::next(routes.begin(), position)).mapped());
    }
    for (int count = 0; count < 20; ++count) {
      const IpAddress destination = draw_address();
      TunnelIndex expected = 0;
      for (const auto& [candidate, tunnel_index] : routes) {
        if (candidate.contains(destination)) expected = tunnel_index;
      }
      ASSERT_EQ(route_packet(make_ip_packet({destination, destination}, {})), expected);
    }
  }
}

}  // namespace
}  // namespace ipsecgw
