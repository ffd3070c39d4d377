#include "data_plane/steering/packet_steering.h"

#include <random>
#include <set>

#include "data_plane/steering/testing/forwarder_fixture.h"
#include "shared/common/packed_prefixes.h"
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
  struct Announcement {
    std::string prefix = "10.1.0.0/24";
    int as_path_length = 1;
    std::uint32_t med = 0;
  };
  void learn_routes(TunnelIndex index, const std::vector<Announcement>& announcements,
                    std::uint32_t priority = 0, bool is_withdrawn = false) {
    proto::SteeringUpdate update = make_next_update();
    auto& tunnel = add_tunnel(update, make_tunnel_target(index, 1, workers_[0].id), vni, "::/0");
    tunnel.clear_remote_prefixes();
    tunnel.set_route_priority(priority);
    tunnel.set_is_withdrawn(is_withdrawn);
    std::string content;
    for (const auto& [prefix, as_path_length, med] : announcements) {
      proto::BgpRouteGroup& group = *tunnel.add_learned_routes();
      append_packed_prefix(group, make_prefix(prefix));
      group.mutable_as_path()->Resize(as_path_length, 65'010);
      group.set_med(med);
      content += group.SerializeAsString();
    }
    tunnel.set_learned_routes_digest(std::hash<std::string>()(content));
    apply_update(update);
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

TEST_F(PacketSteeringTest, PrefersLongerPrefixThenStaticThenPriorityThenPathLengthThenMed) {
  learn_routes(11, {{.as_path_length = 3, .med = 20}});
  EXPECT_THAT(route_flows(), Each(11));
  learn_routes(12, {{.as_path_length = 3, .med = 10}});
  EXPECT_THAT(route_flows(), Each(12));
  learn_routes(13, {{.as_path_length = 2, .med = 30}});
  EXPECT_THAT(route_flows(), Each(13));
  learn_routes(14, {{.as_path_length = 9, .med = 40}}, /*priority=*/1);
  EXPECT_THAT(route_flows(), Each(14));
  set_route(15, /*priority=*/500);
  EXPECT_THAT(route_flows(), Each(15));
  learn_routes(16, {{.prefix = "10.1.0.0/25", .as_path_length = 20}}, /*priority=*/900);
  EXPECT_THAT(route_flows(), Each(16));

  learn_routes(16, {});
  EXPECT_THAT(route_flows(), Each(15));
  withdraw_route(15, /*priority=*/500);
  EXPECT_THAT(route_flows(), Each(14));
  learn_routes(14, {{.as_path_length = 9, .med = 40}}, /*priority=*/1, /*is_withdrawn=*/true);
  EXPECT_THAT(route_flows(), Each(13));
  learn_routes(13, {{.as_path_length = 4, .med = 30}});
  EXPECT_THAT(route_flows(), Each(12));
  remove_tunnel(12);
  EXPECT_THAT(route_flows(), Each(11));
}

TEST_F(PacketSteeringTest, EqualLearnedRoutesShareFlowsWhateverTheOrderOfTheirArrival) {
  constexpr TunnelIndex first_index = 11;
  constexpr TunnelIndex end_index = first_index + route_slot_count + 4;
  for (TunnelIndex index = first_index; index < end_index; ++index) learn_routes(index, {{}});
  const std::vector<TunnelIndex> tunnels = route_flows();
  EXPECT_EQ(std::set(tunnels.begin(), tunnels.end()).size(), route_slot_count);

  for (TunnelIndex index = first_index; index < end_index; ++index) learn_routes(index, {});
  EXPECT_THAT(route_flows(), Each(0));
  for (TunnelIndex index = end_index; index-- > first_index;) learn_routes(index, {{}});
  EXPECT_EQ(route_flows(), tunnels);
}

TEST_F(PacketSteeringTest, FollowsRandomChangesOfLearnedRoutes) {
  std::mt19937 random(1);
  std::map<TunnelIndex, std::vector<Announcement>> announcements;
  for (int step = 0; step < 200; ++step) {
    const auto index = static_cast<TunnelIndex>(11 + random() % 3);
    std::set<IpPrefix> prefixes;
    for (std::size_t count = random() % 12; count > 0; --count) {
      const auto length = static_cast<std::uint8_t>(19 + random() % 6);
      const IpAddress address = make_address(fmt::format("10.1.{}.0", random() % 32));
      prefixes.insert({address.fill_host_bits(length, false), length});
    }
    announcements[index].clear();
    for (const IpPrefix& prefix : prefixes) {
      announcements[index].push_back(
          {prefix.to_string(), static_cast<int>(1 + random() % 2), index});
    }
    learn_routes(index, announcements[index]);

    for (int subnet = 0; subnet < 33; ++subnet) {
      const IpAddress host = make_address(fmt::format("10.1.{}.1", subnet));
      std::tuple<int, int, TunnelIndex> expected{1, 0, 0};
      for (const auto& [tunnel, routes] : announcements) {
        for (const Announcement& route : routes) {
          const IpPrefix prefix = make_prefix(route.prefix);
          if (!prefix.contains(host)) continue;
          expected = std::min(expected, {-prefix.length, route.as_path_length, tunnel});
        }
      }
      ASSERT_EQ(route_packet(make_udp_packet("10.2.0.1:1", host.to_string() + ":1")),
                std::get<2>(expected));
      ASSERT_EQ(forwarder_.get_table().find_network(vni)->get_match_length(host),
                -std::get<0>(expected));
    }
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
