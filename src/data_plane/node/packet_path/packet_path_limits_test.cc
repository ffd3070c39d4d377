#include <gmock/gmock.h>

#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/checksum.h"
#include "shared/packet/icmp_error.h"
#include "shared/packet/ipv4_fragmentation.h"
#include "shared/packet/mtu_limits.h"
#include "shared/packet/testing/test_packets.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr std::size_t test_mtu = 1300;

// Clears DF, and sets the identification.
Bytes make_fragmentable(Bytes packet, std::uint16_t id) {
  write_big_endian<std::uint32_t>(&packet[4], id << 16U);
  return packet;
}

std::vector<Bytes> make_fragments(const Bytes& packet) {
  std::vector<Bytes> fragments;
  fragment_ipv4_packet(packet, parse_ip_packet(packet).value(), 1100, [&](std::size_t size) {
    return MutableByteSpan(fragments.emplace_back(size));
  });
  return fragments;
}

class PacketPathLimitsTest : public testing::TestWithParam<DataPaths>, public NodeCluster {
 public:
  PacketPathLimitsTest() : NodeCluster(GetParam()) { command.mutable_spec()->set_mtu(test_mtu); }

  void restrict_selectors_to_dns() {
    proto::TrafficSelector& selector = *sa.mutable_parameters()->mutable_local_selectors(0);
    selector.set_ip_protocol(ip_protocol_udp);
    selector.set_first_port(53);
    selector.set_last_port(53);
  }
  void send_from_peer(ByteSpan packet) {
    frontends[0].steer_packet(make_esp_record(), make_esp_packet(sa, ++sequence_number, packet));
  }
  void send_from_tenant(ByteSpan packet) {
    frontends[0].steer_packet(make_tenant_record(), packet);
  }

  const WorkerId worker = get_worker(0);
  proto::ChildSa& sa = *command.mutable_sa_set()->mutable_child_sas(0);
  esp::SequenceNumber sequence_number = 0;
};

INSTANTIATE_TEST_SUITE_P(DataPaths, PacketPathLimitsTest,
                         testing::Values(DataPaths::relay, DataPaths::direct));

TEST_P(PacketPathLimitsTest, LaterFragmentsPassPortSelectorsOnlyAfterMatchingFirstFragment) {
  restrict_selectors_to_dns();
  place_tunnel(worker);
  for (const std::uint16_t port : std::array<std::uint16_t, 2>{53, 54}) {
    const std::string server = "10.2.0.1:" + std::to_string(port);
    for (const Bytes& fragment :
         make_fragments(make_fragmentable(make_udp_packet("10.1.0.1:9", server, 3000), port))) {
      send_from_peer(fragment);
    }
    for (const Bytes& fragment :
         make_fragments(make_fragmentable(make_udp_packet(server, "10.1.0.1:9", 3000), port))) {
      send_from_tenant(fragment);
    }
    loop.run_for(settle_time);
    EXPECT_THAT(edge.vtep_datagrams, SizeIs(3));
    EXPECT_THAT(edge.peer_datagrams, SizeIs(3));
  }
  EXPECT_EQ(get_drop_count(worker, DropReason::selector_mismatch), 6);
}

TEST_P(PacketPathLimitsTest, SaWithPortSelectorsCarriesLargePacketsWhole) {
  restrict_selectors_to_dns();
  place_tunnel(worker);
  send_from_peer(make_udp_packet("10.1.0.1:9", "10.2.0.1:53", 1400));
  send_from_tenant(make_fragmentable(make_udp_packet("10.2.0.1:53", "10.1.0.1:9", 3000), 1));
  EXPECT_THAT(collect_sent_packets(), SizeIs(1));
  EXPECT_THAT(edge.vtep_datagrams, SizeIs(1));
}

TEST_P(PacketPathLimitsTest, LimitsTheRateOfIcmpErrors) {
  place_tunnel(worker);
  for (int count = 0; count < 150; ++count) {
    send_from_tenant(make_udp_packet("10.2.0.1:1", "10.1.0.1:2", test_mtu));
  }
  EXPECT_THAT(collect_sent_packets(), IsEmpty());
  EXPECT_EQ(edge.vtep_datagrams.size(), 100);
  EXPECT_EQ(get_drop_count(worker, DropReason::above_tunnel_mtu), 150);
}

TEST_P(PacketPathLimitsTest, SendsNoIcmpErrorAboutAnIcmpError) {
  place_tunnel(worker);
  const IpHeader header{make_address("10.2.0.1"), make_address("10.1.0.1"), ip_protocol_icmp,
                        /*hop_limit=*/1};
  send_from_tenant(make_ip_packet(header, decode_hex("0303 fcfc 00000000")));
  EXPECT_THAT(collect_delivered_ids(), IsEmpty());
  send_from_tenant(make_ip_packet(header, decode_hex("0800 f7ff 00000000")));
  EXPECT_THAT(collect_delivered_ids(), SizeIs(1));
}

TEST_P(PacketPathLimitsTest, RepliesToThePeerOnlyAfterTheMarkCommits) {
  place_tunnel(worker);
  isolate_from_nodes(0);
  send_from_peer(make_udp_packet("10.1.0.1:1", "10.2.0.1:2", test_mtu));
  loop.run_for(settle_time);
  EXPECT_THAT(edge.peer_datagrams, IsEmpty());

  heal_network();
  loop.run_for(50ms);
  EXPECT_THAT(edge.peer_datagrams, SizeIs(1));
}

TEST_P(PacketPathLimitsTest, WaitingReplyFollowsAMove) {
  place_tunnel(worker);
  for (int index = 0; index < 80; ++index) {
    loop.post_delayed_task(index * 50us, [this] {
      send_from_peer(make_udp_packet("10.1.0.1:1", "10.2.0.1:2", test_mtu));
    });
  }
  move_tunnel(get_worker(1));
  loop.run_for(50ms);
  EXPECT_THAT(edge.peer_datagrams, SizeIs(80));
}

TEST_P(PacketPathLimitsTest, EncryptsIcmpErrorThatACbcBatchCauses) {
  proto::ChildSaParameters& parameters = *sa.mutable_parameters();
  parameters.set_cipher(proto::ESP_CIPHER_AES_CBC_SHA256);
  parameters.set_inbound_key(std::string(64, 'i'));
  parameters.set_outbound_key(std::string(64, 'o'));
  place_tunnel(worker);
  send_from_peer(make_udp_packet("10.1.0.1:1", "10.2.0.1:2", test_mtu));
  loop.run_for(settle_time);
  ASSERT_THAT(edge.peer_datagrams, SizeIs(1));
  const auto error = esp::Transform::create_outbound(parameters)
                         .decrypt_in_place(1, edge.peer_datagrams[0].payload);
  ASSERT_TRUE(error.has_value());
  EXPECT_EQ(error->info.source_port,
            get_icmp_type_and_code(IcmpErrorKind::too_big, AddressFamily::ipv4));
}

TEST_P(PacketPathLimitsTest, SegmentsTcpAggregateAgainInsteadOfRejectingIt) {
  place_tunnel(worker);
  Bytes segment = decode_hex("0001 0002 00000001 00000001 5018 ffff 0000 0000");
  segment.resize(1380);
  LinkRecord record = make_tenant_record();
  record.is_from_aggregate = true;
  frontends[0].steer_packet(
      record, make_ip_packet({make_address("10.2.0.1"), make_address("10.1.0.1"), ip_protocol_tcp},
                             segment));
  EXPECT_THAT(collect_sent_packets(), SizeIs(2));
  EXPECT_THAT(edge.vtep_datagrams, IsEmpty());
}

// Returns a router's error that quotes only the IP and UDP headers of a packet.
Bytes make_router_error(std::string_view recipient, std::string_view source,
                        std::string_view destination) {
  const IpAddress address = make_address(recipient);
  const bool is_ipv4 = address.is_ipv4();
  Bytes message = decode_hex(is_ipv4 ? "0304 0000 00000500" : "0200 0000 00000500");
  std::copy_n(make_udp_packet(source, destination, 1400).begin(),
              get_ip_header_size(address.get_family()) + udp_header_size,
              std::back_inserter(message));
  return make_ip_packet({make_address(is_ipv4 ? "172.16.0.1" : "fd09::1"), address,
                         is_ipv4 ? ip_protocol_icmp : ip_protocol_icmpv6},
                        message);
}

TEST_P(PacketPathLimitsTest, IcmpErrorFromOutsideTheSelectorsPassesIfItsQuoteMatchesThem) {
  restrict_selectors_to_dns();
  place_tunnel(worker);
  send_from_peer(make_router_error("10.2.0.1", "10.2.0.1:54", "10.1.0.1:9"));
  send_from_peer(make_router_error("10.2.0.1", "10.2.0.1:53", "10.9.0.1:9"));
  send_from_peer(make_router_error("10.2.0.2", "10.2.0.1:53", "10.1.0.1:9"));
  send_from_tenant(make_router_error("10.1.0.1", "10.1.0.1:9", "10.9.0.1:53"));
  loop.run_for(settle_time);
  EXPECT_EQ(get_drop_count(worker, DropReason::selector_mismatch), 4);
  send_from_peer(make_router_error("10.2.0.1", "10.2.0.1:53", "10.1.0.1:9"));
  send_from_tenant(make_router_error("10.1.0.1", "10.1.0.1:9", "10.2.0.1:53"));
  loop.run_for(settle_time);
  EXPECT_THAT(edge.vtep_datagrams, SizeIs(1));
  EXPECT_THAT(edge.peer_datagrams, SizeIs(1));
}

TEST_P(PacketPathLimitsTest, NoIcmpErrorHasTheSourceAddressOfAnotherTunnel) {
  *command.mutable_spec()->add_tunnel_prefixes() = to_proto(make_prefix("172.16.0.0/24"));
  place_tunnel(worker);
  const Bytes too_big = make_router_error("10.2.0.1", "10.2.0.1:53", "10.1.0.7:9");
  Bytes host_unreachable = too_big;
  host_unreachable[ipv4_header_size + 1] = 1;
  send_from_peer(host_unreachable);
  send_from_peer(too_big);
  loop.run_for(settle_time);

  EXPECT_EQ(get_drop_count(worker, DropReason::selector_mismatch), 1);
  ASSERT_THAT(edge.vtep_datagrams, SizeIs(1));
  const ByteSpan packet = ByteSpan(edge.vtep_datagrams[0].payload).subspan(vxlan_headers_size);
  EXPECT_EQ(parse_ip_packet(packet).value().source, make_address("10.1.0.7"));
}

TEST_P(PacketPathLimitsTest, InsideSubnetWithinARemotePrefixReachesOnlyTheInsideAddress) {
  proto::InsideAddress& inside = *command.mutable_spec()->add_inside_addresses();
  inside.set_address(to_proto(make_address("10.1.0.9")));
  inside.set_prefix_length(30);
  place_tunnel(worker);

  send_from_peer(make_udp_packet("10.1.0.10:9", "10.2.0.1:53"));
  send_from_tenant(make_udp_packet("10.2.0.1:53", "10.1.0.10:9"));
  Bytes too_big = make_router_error("10.2.0.1", "10.2.0.1:53", "10.1.0.77:9");
  IpPacketInfo info = parse_ip_packet(too_big).value();
  set_icmp_source(too_big, info, make_address("10.1.0.10"));
  send_from_peer(too_big);
  loop.run_for(settle_time);

  EXPECT_EQ(get_drop_count(worker, DropReason::selector_mismatch), 2);
  EXPECT_THAT(edge.peer_datagrams, IsEmpty());
  ASSERT_THAT(edge.vtep_datagrams, SizeIs(1));
  const ByteSpan packet = ByteSpan(edge.vtep_datagrams[0].payload).subspan(vxlan_headers_size);
  EXPECT_EQ(parse_ip_packet(packet).value().source, make_address("10.1.0.77"));
}

TEST(IcmpQuoteTest, NewSourceKeepsTheChecksumsValid) {
  for (const bool is_ipv4 : {true, false}) {
    Bytes error = is_ipv4 ? make_router_error("10.2.0.1", "10.2.0.1:9", "10.1.0.1:53")
                          : make_router_error("fd01::1", "[fd01::1]:9", "[fd02::1]:53");
    IpPacketInfo info = parse_ip_packet(error).value();
    const auto sum_covered_words = [&] {
      if (is_ipv4) return sum_words(ByteSpan(error).first(info.header_size));
      const ByteSpan message = ByteSpan(error).subspan(info.header_size);
      return sum_words(
          message, sum_pseudo_header(info.source, info.destination, info.protocol, message.size()));
    };
    const std::uint16_t expected_sum = sum_covered_words();
    const IpAddress source = parse_reversed_quote(error, info).value().source;

    set_icmp_source(error, info, source);

    EXPECT_EQ(parse_ip_packet(error).value().source, source);
    EXPECT_EQ(sum_covered_words(), expected_sum);
  }
}

TEST(IcmpQuoteTest, ReversesATruncatedIpv6Packet) {
  const Bytes error = make_router_error("fd01::1", "[fd01::1]:9", "[fd02::1]:53");
  const IpPacketInfo reply = parse_reversed_quote(error, parse_ip_packet(error).value()).value();
  EXPECT_EQ(reply.source, make_address("fd02::1"));
  EXPECT_EQ(reply.source_port, 53);
}

// The underlay has the default MTU.
class VtepMtuTest : public PacketPathLimitsTest {
 public:
  static constexpr std::size_t max_payload_size = 1450 - 28;

  void start_tunnel(std::uint32_t tunnel_mtu = 0) {
    command.mutable_spec()->set_mtu(tunnel_mtu);
    place_tunnel(worker);
  }
};

INSTANTIATE_TEST_SUITE_P(DataPaths, VtepMtuTest,
                         testing::Values(DataPaths::relay, DataPaths::direct));

TEST_P(VtepMtuTest, FragmentsOrRefusesTheInnerPacket) {
  start_tunnel();
  const Bytes packet = make_udp_packet("10.1.0.1:9", "10.2.0.1:9", max_payload_size + 1);
  send_from_peer(make_fragmentable(packet, 1));
  send_from_peer(packet);
  loop.run_for(settle_time);
  EXPECT_THAT(edge.vtep_datagrams, SizeIs(2));
  EXPECT_THAT(edge.peer_datagrams, SizeIs(1));
  EXPECT_EQ(get_drop_count(worker, DropReason::above_tunnel_mtu), 1);
}

TEST_P(VtepMtuTest, DefaultTunnelMtuLimitsOnlyPacketsToTheDevice) {
  start_tunnel(default_tunnel_mtu);
  send_from_peer(make_udp_packet("10.1.0.1:9", "10.2.0.1:9", max_payload_size));
  loop.run_for(settle_time);
  EXPECT_THAT(edge.vtep_datagrams, SizeIs(1));
  EXPECT_THAT(edge.peer_datagrams, IsEmpty());

  send_from_tenant(make_udp_packet("10.2.0.1:9", "10.1.0.1:9", default_tunnel_mtu - 28));
  send_from_tenant(make_udp_packet("10.2.0.1:9", "10.1.0.1:9", default_tunnel_mtu - 27));
  loop.run_for(settle_time);
  EXPECT_THAT(edge.peer_datagrams, SizeIs(1));
  EXPECT_EQ(get_drop_count(worker, DropReason::above_tunnel_mtu), 1);
}

TEST_P(VtepMtuTest, LowersTheMss) {
  start_tunnel(/*tunnel_mtu=*/9000);
  send_from_peer(make_ip_packet(
      {make_address("10.1.0.1"), make_address("10.2.0.1"), ip_protocol_tcp, /*hop_limit=*/64},
      decode_hex("0001 0002 00000001 00000000 6002 ffff 0000 0000 0204 05b4")));
  loop.run_for(settle_time);
  ASSERT_THAT(edge.vtep_datagrams, SizeIs(1));
  EXPECT_EQ(read_big_endian<std::uint16_t>(ByteSpan(edge.vtep_datagrams[0].payload).last(2).data()),
            1410);
}

TEST_P(VtepMtuTest, DropsALaterFragmentThatForbidsFragmentation) {
  start_tunnel();
  Bytes packet = make_udp_packet("10.1.0.1:9", "10.2.0.1:9", max_payload_size + 1);
  write_big_endian<std::uint16_t>(&packet[ipv4_fragment_field_offset],
                                  ipv4_dont_fragment_flag | 200U);
  send_from_peer(packet);
  loop.run_for(settle_time);
  EXPECT_THAT(edge.vtep_datagrams, IsEmpty());
  EXPECT_EQ(get_drop_count(worker, DropReason::above_tunnel_mtu), 1);
}

TEST_P(VtepMtuTest, PacketThatCannotBeRefusedIsDroppedAndCounted) {
  restrict_selectors_to_dns();
  start_tunnel();
  send_from_peer(make_udp_packet("10.1.0.1:9", "10.2.0.1:53", max_payload_size));
  send_from_peer(make_udp_packet("10.1.0.1:9", "10.2.0.1:53", max_payload_size + 1));
  loop.run_for(settle_time);
  ASSERT_THAT(edge.vtep_datagrams, SizeIs(1));
  EXPECT_EQ(edge.vtep_datagrams[0].payload.size(), ethernet_mtu - 28);
  EXPECT_EQ(get_drop_count(worker, DropReason::above_tunnel_mtu), 1);
}

}  // namespace
}  // namespace ipsecgw
