// The host-packet channel and the source check of a tunnel with BGP.
#include <gmock/gmock.h>

#include "data_plane/esp/transform.h"
#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/packed_prefixes.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/tcp_header.h"
#include "shared/packet/tcp_segment.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

Bytes make_bgp_segment(std::string_view source, std::string_view destination,
                       std::uint16_t port = bgp_tcp_port, std::uint8_t hop_limit = 1) {
  Bytes segment = decode_hex("8000 0000 00000001 00000001 5010 ffff 0000 0000");
  write_big_endian(&segment[2], port);
  return make_ip_packet(
      {make_address(source), make_address(destination), ip_protocol_tcp, hop_limit}, segment);
}

class BgpTunnelTest : public testing::TestWithParam<DataPaths>, public NodeCluster {
 public:
  BgpTunnelTest() : NodeCluster(GetParam()) {
    command.mutable_spec()->set_has_bgp(true);
    proto::InsideAddress& inside = *command.mutable_spec()->add_inside_addresses();
    inside.set_address(to_proto(make_address("169.254.10.1")));
    inside.set_prefix_length(30);
    proto::ChildSaParameters& parameters = *sa.mutable_parameters();
    for (auto* selector :
         {parameters.mutable_local_selectors(0), parameters.mutable_remote_selectors(0)}) {
      selector->set_first_address(to_proto(make_address("0.0.0.0")));
      selector->set_last_address(to_proto(make_address("255.255.255.255")));
    }
  }

  void send_from_device(ByteSpan packet) {
    frontends[0].steer_packet(make_esp_record(), make_esp_packet(sa, ++sequence_number, packet));
  }
  void learn_prefixes(std::initializer_list<std::string_view> prefixes) {
    proto::SaSet& sa_set = *command.mutable_sa_set();
    sa_set.set_version(sa_set.version() + 1);
    sa_set.clear_learned_prefixes();
    for (const std::string_view prefix : prefixes) {
      append_packed_prefix(*sa_set.mutable_learned_prefixes(), make_prefix(prefix));
    }
  }
  bool is_delivered(const std::string& source) {
    edge.vtep_datagrams.clear();
    send_from_device(make_udp_packet(source + ":9", "10.2.0.1:53"));
    loop.run_for(settle_time);
    return !edge.vtep_datagrams.empty();
  }

  const WorkerId worker = get_worker(0, 1);
  proto::ChildSa& sa = *command.mutable_sa_set()->mutable_child_sas(0);
  esp::SequenceNumber sequence_number = 0;
};

INSTANTIATE_TEST_SUITE_P(DataPaths, BgpTunnelTest,
                         testing::Values(DataPaths::relay, DataPaths::direct));

TEST_P(BgpTunnelTest, SegmentReachesTheShardOnceAndOnlyAfterItsMarkCommits) {
  place_tunnel(worker);
  isolate_from_nodes(0);
  const Bytes segment = make_bgp_segment("169.254.10.2", "169.254.10.1");
  send_from_device(segment);
  loop.run_for(settle_time);
  EXPECT_THAT(host_packets, IsEmpty());

  heal_network();
  loop.run_for(50ms);
  move_tunnel(get_worker(1));
  --sequence_number;
  send_from_device(segment);
  loop.run_for(settle_time);

  ASSERT_THAT(host_packets, SizeIs(1));
  EXPECT_EQ(host_packets[0].ip_packet(), as_string_view(segment));
  EXPECT_EQ(host_packets[0].tunnel_index(), test_tunnel_index);
  EXPECT_EQ(host_packets[0].tunnel_uid(), command.spec().tunnel_uid());
}

TEST_P(BgpTunnelTest, PassesOnlyBgpFromTheInsideSubnet) {
  learn_prefixes({"10.1.0.0/24"});
  place_tunnel(worker);
  send_from_device(make_bgp_segment("169.254.10.2", "169.254.10.1", /*port=*/22));
  send_from_device(make_bgp_segment("10.1.0.1", "169.254.10.1"));
  send_from_device(make_udp_packet("169.254.10.2:179", "169.254.10.1:179"));
  loop.run_for(settle_time);

  EXPECT_THAT(host_packets, IsEmpty());
  EXPECT_EQ(get_drop_count(worker, DropReason::no_route), 3);
}

TEST_P(BgpTunnelTest, LimitsTheRateOfPacketsToTheShard) {
  place_tunnel(worker);
  for (int count = 0; count < 200; ++count) {
    send_from_device(make_bgp_segment("169.254.10.2", "169.254.10.1"));
  }
  loop.run_for(settle_time);

  EXPECT_THAT(host_packets, SizeIs(128));
  EXPECT_EQ(get_drop_count(worker, DropReason::host_rate_limit), 72);
  EXPECT_EQ(get_counters(worker).inbound.packets.get_value(), 0);
}

TEST_P(BgpTunnelTest, EncryptsThePacketsOfItsOwnShardOnly) {
  place_tunnel(worker);
  proto::ControlMessage message;
  for (const std::uint64_t uid : {command.spec().tunnel_uid(), command.spec().tunnel_uid() + 1}) {
    proto::HostPacket& packet = *message.mutable_host_packets()->add_packets();
    packet.set_tunnel_index(test_tunnel_index);
    packet.set_tunnel_uid(uid);
    packet.set_worker_index(worker.index);
    packet.set_ip_packet(
        copy_to_string(make_bgp_segment("169.254.10.1", "169.254.10.2", 1024, /*hop_limit=*/255)));
  }
  send_message(worker.owner, message);
  loop.run_for(settle_time);

  ASSERT_THAT(edge.peer_datagrams, SizeIs(1));
  const auto packet = esp::Transform::create_outbound(sa.parameters())
                          .decrypt_in_place(1, edge.peer_datagrams[0].payload);
  ASSERT_TRUE(packet.has_value());
  EXPECT_EQ(packet->info.destination, make_address("169.254.10.2"));
  EXPECT_EQ(get_counters(worker).outbound.packets.get_value(), 0);
}

TEST_P(BgpTunnelTest, SegmentAboveTheMtuIsDividedAndKeepsItsHopLimit) {
  constexpr std::size_t mtu = 576;
  constexpr std::size_t hop_limit_offset = 8;
  command.mutable_spec()->set_mtu(mtu);
  place_tunnel(worker);
  const Bytes payload(max_tcp_segment_size, 7);
  proto::ControlMessage message;
  proto::HostPacket& host_packet = *message.mutable_host_packets()->add_packets();
  host_packet.set_tunnel_index(test_tunnel_index);
  host_packet.set_tunnel_uid(command.spec().tunnel_uid());
  host_packet.set_worker_index(worker.index);
  host_packet.set_ip_packet(
      copy_to_string(build_tcp_packet({.source = {make_address("169.254.10.1"), bgp_tcp_port},
                                       .destination = {make_address("169.254.10.2"), 1024},
                                       .acknowledgement = 1,
                                       .payload = payload})));
  send_message(worker.owner, message);
  loop.run_for(settle_time);

  std::size_t stream_size = 0;
  for (auto& datagram : edge.peer_datagrams) {
    const auto packet = esp::Transform::create_outbound(sa.parameters())
                            .decrypt_in_place(++sequence_number, datagram.payload);
    ASSERT_TRUE(packet.has_value());
    EXPECT_LE(packet->bytes.size(), mtu);
    EXPECT_EQ(packet->bytes[hop_limit_offset], 255);
    const TcpSegment segment = parse_tcp_packet(packet->bytes).value();
    EXPECT_EQ(segment.sequence, stream_size);
    stream_size += segment.payload.size();
  }
  EXPECT_EQ(stream_size, payload.size());
  EXPECT_EQ(get_counters(worker).outbound.packets.get_value(), 0);
}

TEST_P(BgpTunnelTest, SourceNeedsALearnedRouteAlsoAfterAMove) {
  place_tunnel(worker);
  EXPECT_FALSE(is_delivered("10.1.0.1"));
  EXPECT_EQ(get_drop_count(worker, DropReason::no_source_route), 1);

  learn_prefixes({"10.1.0.0/24", "10.3.0.0/24"});
  move_tunnel(get_worker(1));
  EXPECT_TRUE(is_delivered("10.1.0.1"));
  EXPECT_FALSE(is_delivered("10.1.1.1"));

  learn_prefixes({"10.3.0.0/24"});
  move_tunnel(worker);
  EXPECT_FALSE(is_delivered("10.1.0.1"));
  EXPECT_TRUE(is_delivered("10.3.0.1"));
}

TEST_P(BgpTunnelTest, SpecWithoutBgpAdmitsNoSourceWhileTheSelectorsAreStillWide) {
  command.mutable_spec()->set_has_bgp(false);
  command.mutable_spec()->clear_inside_addresses();
  command.mutable_sa_set()->mutable_learned_prefixes();
  place_tunnel(worker);

  EXPECT_FALSE(is_delivered("192.168.1.1"));
}

TEST_P(BgpTunnelTest, DefaultRouteCoversNoPoolInsideSubnetOrVtepRoute) {
  *command.mutable_spec()->add_address_pools() = to_proto(make_prefix("10.9.0.0/24"));
  learn_prefixes({"0.0.0.0/0"});
  place_tunnel(worker);

  EXPECT_TRUE(is_delivered("192.168.1.1"));
  for (const char* source : {"10.9.0.5", "169.254.10.2", "10.2.0.7"}) {
    EXPECT_FALSE(is_delivered(source)) << source;
  }
}

TEST_P(BgpTunnelTest, TooBigErrorOfAnUnannouncedRouterGetsTheSourceThatItQuotes) {
  learn_prefixes({"10.1.0.0/24"});
  place_tunnel(worker);
  for (const char* quoted_destination : {"10.1.0.77:9", "10.8.0.77:9"}) {
    Bytes message = decode_hex("0304 0000 00000500");
    std::copy_n(make_udp_packet("10.2.0.1:53", quoted_destination, 1400).begin(),
                ipv4_header_size + udp_header_size, std::back_inserter(message));
    send_from_device(make_ip_packet(
        {make_address("172.16.0.1"), make_address("10.2.0.1"), ip_protocol_icmp}, message));
  }
  loop.run_for(settle_time);

  ASSERT_THAT(edge.vtep_datagrams, SizeIs(1));
  const ByteSpan packet = ByteSpan(edge.vtep_datagrams[0].payload).subspan(vxlan_headers_size);
  EXPECT_EQ(parse_ip_packet(packet).value().source, make_address("10.1.0.77"));
}

TEST(SourceRouteTest, ConfiguredPrefixPrecedesALearnedOneUnlessThatIsLongerOrItIsShared) {
  RouteTable table;
  table.insert_prefix(make_prefix("10.1.0.0/24"), {.tunnel_indexes = {2}});
  table.insert_prefix(make_prefix("10.3.0.0/24"), {.tunnel_indexes = {2}, .is_shared = true});
  table.insert_prefix(make_prefix("10.4.0.0/24"), {.tunnel_indexes = {1}});
  table.insert_prefix(make_prefix("10.5.0.0/24"), {.tunnel_indexes = {2}, .is_shared = true});
  const TenantRoutes routes({}, {.tunnel_routes = std::make_shared<IndexedRouteTable>(table)});
  LearnedPrefixes learned;
  for (const char* prefix : {"10.1.0.0/24", "10.1.0.128/25", "10.3.0.0/24", "10.5.0.0/16"}) {
    learned.insert_prefix(make_prefix(prefix), {});
  }
  const std::map<std::string_view, bool> cases{
      {"10.1.0.1", false}, {"10.1.0.129", true}, {"10.3.0.1", true}, {"10.4.0.1", true},
      {"10.5.0.1", false}, {"10.5.1.1", true},   {"10.6.0.1", false}};

  for (const auto& [source, is_allowed] : cases) {
    EXPECT_EQ(routes.has_source_route(make_address(source), 1, learned), is_allowed) << source;
  }
}

}  // namespace
}  // namespace ipsecgw
