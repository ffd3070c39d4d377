// What only the direct path does. The other tests of the worker run on both data paths.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/checksum.h"
#include "shared/packet/offload.h"
#include "shared/packet/path_mtu_report.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

Bytes encapsulate_packet(ByteSpan packet) { return make_vxlan_datagram({.vni = test_vni}, packet); }

// Its checksum field holds the sum of the pseudo-header, as a kernel leaves it for a network card.
Bytes make_offloaded_tcp_packet(std::size_t data_size) {
  const IpHeader header{make_address("10.2.0.1"), make_address("10.1.0.1"), ip_protocol_tcp,
                        /*hop_limit=*/64, ecn_ect_0};
  Bytes segment = decode_hex("0001 0002 00000001 00000001 5018 ffff 0000 0000");
  segment.resize(segment.size() + data_size, 0x5a);
  write_big_endian(
      &segment[tcp_checksum_offset],
      sum_pseudo_header(header.source, header.destination, ip_protocol_tcp, segment.size()));
  return make_ip_packet(header, segment);
}

MATCHER(HasValidTransportChecksum, "") {
  const IpPacketInfo info = parse_ip_packet(arg).value();
  const ByteSpan message = ByteSpan(arg).subspan(info.header_size);
  return sum_words(message, sum_pseudo_header(info.source, info.destination, info.protocol,
                                              message.size())) == 0xffff;
}

class DirectPathTest : public testing::Test, public NodeCluster {
 public:
  DirectPathTest() : NodeCluster(DataPaths::direct) {}

  SteeredFields make_fields(SteeredKind kind, std::string_view source) {
    return frontends[0].make_steered_fields(worker, kind, test_tunnel_index, make_endpoint(source));
  }
  void receive_steered(const SteeredFields& fields, ByteSpan payload, std::size_t segment_size = 0,
                       std::size_t frontend_index = 0) {
    Bytes datagram = make_steered_datagram(fields, payload);
    nodes[0].receive_link_datagram(
        {.source = to_endpoint(frontends[frontend_index].get_record().link_endpoint()),
         .payload = datagram,
         .segment_size = static_cast<std::uint16_t>(segment_size)});
    EXPECT_EQ(datagram, make_steered_datagram(fields, payload)) << "the worker wrote to its input";
  }
  std::vector<Bytes> decrypt_sent_packets() {
    loop.run_for(settle_time);
    const auto transform = esp::Transform::create_outbound(sa.parameters());
    std::vector<Bytes> packets;
    for (RecordedDatagram datagram : edge.peer_datagrams) {
      const ByteSpan bytes =
          transform.decrypt_in_place(packets.size() + 1, datagram.payload).value().bytes;
      packets.emplace_back(bytes.begin(), bytes.end());
    }
    return packets;
  }

  const WorkerId worker = get_worker(0);
  proto::ChildSa& sa = *command.mutable_sa_set()->mutable_child_sas(0);
};

TEST_F(DirectPathTest, SendsFromTheGroupsEndpointsWithOneVxlanPortPerFlow) {
  place_tunnel(worker);
  send_outbound(1);
  send_inbound(1);
  send_inbound(2);
  frontends[0].steer_packet(make_esp_record(),
                            make_esp_packet(sa, 3, make_udp_packet("10.1.0.1:77", "10.2.0.1:1")));
  loop.run_for(settle_time);
  const std::vector<EdgeHeader>& headers = edge.direct_headers;
  ASSERT_THAT(headers, SizeIs(4));
  EXPECT_EQ(headers[0], (EdgeHeader{make_endpoint(test_nat_t_endpoint), make_endpoint(test_peer)}));
  EXPECT_EQ(headers[1].source.address, make_endpoint(test_vxlan_endpoint).address);
  EXPECT_GE(headers[1].source.port, 49'152);
  EXPECT_EQ(headers[2], headers[1]);
  EXPECT_NE(headers[3].source.port, headers[1].source.port);
  EXPECT_EQ(frontends[0].get_egress_count() + frontends[1].get_egress_count(), 0);
}

TEST_F(DirectPathTest, AcceptsOnlyTheEndpointAndLinkIdOfAMember) {
  place_tunnel(worker);
  const Bytes payload = encapsulate_packet(make_outbound_packet(1));
  SteeredFields fields = make_fields(steered_kind_tenant, test_vtep);
  receive_steered(fields, payload, /*segment_size=*/0, /*frontend_index=*/1);
  ++fields.link_id;
  receive_steered(fields, payload);
  EXPECT_THAT(collect_sent_packets(), IsEmpty());
  EXPECT_EQ(get_drop_count(worker, DropReason::unknown_link), 2);
}

TEST_F(DirectPathTest, AcceptsOnlyTheVtepsOfTheNetwork) {
  place_tunnel(worker);
  const Bytes payload = encapsulate_packet(make_outbound_packet(1));
  receive_steered(make_fields(steered_kind_tenant, "198.51.100.3:1"), payload);
  EXPECT_THAT(collect_sent_packets(), IsEmpty());

  command.mutable_spec()->set_revision(2);
  proto::VxlanRoute& route = *command.mutable_spec()->mutable_network()->add_routes();
  *route.mutable_prefix() = to_proto(make_prefix("10.3.0.0/24"));
  *route.mutable_vtep() = to_proto(make_endpoint("198.51.100.3:4789"));
  send_command();
  loop.run_for(settle_time);
  for (const auto* vtep : {"198.51.100.2:1", "198.51.100.3:1", "198.51.100.4:1"}) {
    receive_steered(make_fields(steered_kind_tenant, vtep), payload);
  }
  EXPECT_THAT(collect_sent_packets(), SizeIs(2));
  EXPECT_EQ(get_drop_count(worker, DropReason::unknown_vtep), 2);
}

TEST_F(DirectPathTest, VerifiesACompleteVxlanChecksum) {
  place_tunnel(worker);
  // The checksum is that of a datagram with the VNI checksum_vni.
  const auto receive_vxlan = [&](ByteSpan packet, Vni checksum_vni, bool is_complete) {
    const SteeredFields fields = make_fields(steered_kind_tenant, test_vtep);
    const Bytes payload = make_vxlan_datagram({.vni = checksum_vni}, packet);
    Bytes datagram = make_steered_datagram(fields, payload);
    const MutableByteSpan message = std::span(datagram).last(udp_header_size + payload.size());
    const std::uint16_t pseudo_header_sum = sum_pseudo_header(
        make_endpoint(test_vtep).address, make_endpoint(test_vxlan_endpoint).address,
        ip_protocol_udp, message.size());
    write_big_endian(&message[udp_checksum_offset], pseudo_header_sum);
    if (is_complete) {
      // Linux computes the outer checksum as if the inner one were complete.
      const MutableByteSpan inner = message.last(packet.size());
      complete_checksum(inner, parse_ip_packet(inner).value());
      write_udp_checksum(message, pseudo_header_sum);
    }
    std::ranges::copy(encapsulate_packet(packet), &message[udp_header_size]);
    nodes[0].receive_link_datagram(
        {.source = to_endpoint(frontends[0].get_record().link_endpoint()), .payload = datagram});
  };

  const Bytes offloaded_packet = make_offloaded_tcp_packet(101);
  Bytes complete_packet = offloaded_packet;
  complete_checksum(complete_packet, parse_ip_packet(complete_packet).value());
  for (const Bytes& packet : {complete_packet, offloaded_packet}) {
    receive_vxlan(packet, test_vni + 1, /*is_complete=*/true);
    receive_vxlan(packet, test_vni, /*is_complete=*/true);
    receive_vxlan(packet, test_vni, /*is_complete=*/false);
  }
  EXPECT_THAT(decrypt_sent_packets(), SizeIs(4));
  EXPECT_EQ(get_drop_count(worker, DropReason::invalid_checksum), 2);
}

// A source releases the tunnel once its interface has taken its last packet.
TEST_F(DirectPathTest, KnownIssueMoveFromANodeWithASlowerWayOutLosesUnderOnePerMille) {
  constexpr Duration packet_interval = 20us;
  constexpr esp::SequenceNumber peer_window_size = 32;
  const auto send_datagrams = edge_interfaces[0]->send_datagrams;
  edge_interfaces[0]->send_datagrams = [&](const std::vector<SentEdgeDatagram>& datagrams) {
    loop.post_delayed_task(5ms, [&send_datagrams, datagrams] { send_datagrams(datagrams); });
  };
  place_tunnel(worker);
  PacketId packet_count = 0;
  Timer traffic_timer(loop);
  traffic_timer.start_periodic(packet_interval, [&] { send_outbound(++packet_count); });
  loop.run_for(6ms);

  move_tunnel(get_worker(1));

  loop.run_for(6ms);
  traffic_timer.cancel();
  const std::vector<DecryptedPacket> packets = collect_sent_packets();
  ASSERT_THAT(packets, SizeIs(packet_count));
  esp::SequenceNumber highest_number = 0;
  int late_count = 0;
  for (const DecryptedPacket& packet : packets) {
    highest_number = std::max(highest_number, packet.number);
    late_count += packet.number + peer_window_size <= highest_number;
  }
  // The loss of a move is judged from 1 s before it to 1 s after it.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(late_count, 2s / packet_interval / 1000), "late_count");
}

TEST_F(DirectPathTest, SendsDuplicateOnceEvenIfItsFrontendRejoins) {
  place_tunnel(worker);
  const SteeredFields fields = make_fields(steered_kind_tenant, test_vtep);
  const Bytes payload = encapsulate_packet(make_outbound_packet(1));
  receive_steered(fields, payload);
  receive_steered(fields, payload);
  proto::NodeDirective directive = make_directive(0);
  directive.clear_frontends();
  send_directive(0, directive);
  loop.run_for(settle_time);
  send_directive(0, make_directive(0));
  loop.run_for(settle_time);
  receive_steered(fields, payload);
  EXPECT_THAT(collect_sent_packets(), SizeIs(1));
  EXPECT_EQ(get_drop_count(worker, DropReason::duplicate_segment), 2);
}

TEST_F(DirectPathTest, SendsEachPartOfASplitAggregateOnce) {
  place_tunnel(worker);
  const SteeredFields fields = make_fields(steered_kind_tenant_aggregate, test_vtep);
  for (const PacketId id : {1, 2, 1, 3, 2}) {
    receive_steered(fields, encapsulate_packet(make_outbound_packet(id)));
  }
  const SteeredFields esp_fields = make_fields(steered_kind_esp, test_peer);
  for (const PacketId id : {1, 2, 1}) {
    receive_steered(esp_fields, make_esp_packet(sa, id, make_inbound_packet(id)));
  }
  EXPECT_THAT(collect_sent_packets(), SizeIs(3));
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1, 2));
}

TEST_F(DirectPathTest, SplitsAggregatesWhoseLastSegmentIsShorter) {
  place_tunnel(worker);
  for (const bool is_esp : {true, false}) {
    Bytes payload;
    std::size_t segment_size = 0;
    for (const esp::SequenceNumber number : {1, 2, 3}) {
      const std::size_t size = number == 3 ? 72 : 172;
      const Bytes segment =
          is_esp ? make_esp_packet(sa, number, make_udp_packet("10.1.0.1:1", "10.2.0.1:1", size))
                 : encapsulate_packet(make_udp_packet("10.2.0.1:1", "10.1.0.1:1", size));
      segment_size = std::max(segment_size, segment.size());
      payload.insert(payload.end(), segment.begin(), segment.end());
    }
    receive_steered(is_esp ? make_fields(steered_kind_esp, test_peer)
                           : make_fields(steered_kind_tenant_aggregate, test_vtep),
                    payload, segment_size);
  }
  EXPECT_THAT(decrypt_sent_packets(), ElementsAre(SizeIs(200), SizeIs(200), SizeIs(100)));
  EXPECT_THAT(edge.vtep_datagrams, SizeIs(3));
  EXPECT_EQ(get_counters(worker).inbound.bytes.get_value(), 500);
}

TEST_F(DirectPathTest, CompletesTheOffloadsOfAKernelVtep) {
  place_tunnel(worker);
  receive_steered(make_fields(steered_kind_tenant_aggregate, test_vtep),
                  encapsulate_packet(make_offloaded_tcp_packet(2500)), /*segment_size=*/1000);
  // A UDP socket does not report the MSS.
  receive_steered(make_fields(steered_kind_tenant_aggregate, test_vtep),
                  encapsulate_packet(make_offloaded_tcp_packet(2000)));
  receive_steered(make_fields(steered_kind_tenant, test_vtep),
                  encapsulate_packet(make_offloaded_tcp_packet(10)));
  const std::vector<Bytes> packets = decrypt_sent_packets();
  EXPECT_THAT(packets, ElementsAre(SizeIs(1040), SizeIs(1040), SizeIs(540), SizeIs(1400),
                                   SizeIs(680), SizeIs(50)));
  EXPECT_THAT(packets, Each(HasValidTransportChecksum()));
}

TEST_F(DirectPathTest, MergesOuterCongestionMarks) {
  place_tunnel(worker);
  const auto receive_marked = [&](SteeredKind kind, ByteSpan payload) {
    SteeredFields fields = make_fields(kind, kind == steered_kind_esp ? test_peer : test_vtep);
    fields.ds_field = ecn_ce;
    receive_steered(fields, payload);
  };
  receive_marked(steered_kind_tenant, encapsulate_packet(make_offloaded_tcp_packet(2000)));
  receive_marked(steered_kind_tenant, encapsulate_packet(make_outbound_packet(1)));
  receive_marked(steered_kind_esp, make_esp_packet(sa, 1, make_inbound_packet(1)));
  const std::vector<Bytes> packets = decrypt_sent_packets();
  ASSERT_THAT(packets, SizeIs(2));
  for (const Bytes& packet : packets) EXPECT_EQ(get_ds_field(packet), ecn_ce);
  EXPECT_EQ(edge.direct_headers[0].ds_field, ecn_ce);
  EXPECT_EQ(get_drop_count(worker, DropReason::congestion_without_ecn), 2);
}

TEST_F(DirectPathTest, CarriesRawEsp) {
  sa.mutable_peer()->set_port(raw_esp_port);
  place_tunnel(worker);
  SteeredFields fields = make_fields(steered_kind_esp, test_peer);
  fields.source.port = raw_esp_port;
  receive_steered(fields, make_esp_packet(sa, 1, make_inbound_packet(1)));
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
  send_outbound(1);
  EXPECT_THAT(collect_sent_packets(), SizeIs(1));
  EXPECT_EQ(
      edge.direct_headers.back(),
      (EdgeHeader{{make_endpoint(test_nat_t_endpoint).address, raw_esp_port}, fields.source}));
}

TEST_F(DirectPathTest, ReadsThePeerFromAnIpv6Header) {
  place_tunnel(worker);
  SteeredFields fields = make_fields(steered_kind_esp, "[2001:db8::9]:4501");
  fields.destination = make_endpoint("[2001:db8::1]:4500");
  receive_steered(fields, make_esp_packet(sa, 1, make_inbound_packet(1)));
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(1));
  loop.run_for(status_scan_interval);
  EXPECT_EQ(to_endpoint(tunnel_statuses[worker][test_tunnel_index].observed_peer()), fields.source);
}

TEST_F(DirectPathTest, PassesAReportedPathMtuToTheOutput) {
  edge_interfaces[0]->has_routes = false;  // A frame does not show the MTU that it was tested for.
  place_tunnel(worker);
  Bytes reports;
  append_path_mtu_report({make_endpoint(test_peer).address, /*outbound_spi=*/1, 1300}, reports);
  frontends[1].send_record(worker, {.type = LinkRecordType::probe_response}, reports);
  send_outbound(1);
  ASSERT_THAT(collect_sent_packets(), SizeIs(1));
  EXPECT_EQ(edge.direct_headers[0].path_mtu, 1300);
}

TEST_F(DirectPathTest, ReleaseWaitsForABusyInterface) {
  place_tunnel(worker);
  edge_interfaces[0]->is_busy = true;
  send_outbound(1);
  commit_acquire(get_worker(1));
  send_command();
  wait_for_phase(proto::TUNNEL_PHASE_ACQUIRING);
  steer_tunnel();
  send_outbound(2);
  loop.run_for(barrier_timeout / 2);
  edge_interfaces[0]->is_busy = false;
  const std::vector<DecryptedPacket> packets = collect_sent_packets();
  EXPECT_THAT(packets, SizeIs(2));
  EXPECT_TRUE(std::ranges::is_sorted(packets, {}, &DecryptedPacket::id));
}

// The release takes one network delay, and the target's ledger round two.
TEST_F(DirectPathTest, MoveKeepsOrderIfTheSourcesPathIsLessThanThreeDelaysLonger) {
  auto& send_datagrams = edge_interfaces[0]->send_datagrams;
  send_datagrams = [this, send_datagrams](std::vector<SentEdgeDatagram> datagrams) {
    loop.post_delayed_task(3 * network_delay - 1us,
                           std::bind_front(send_datagrams, std::move(datagrams)));
  };
  place_tunnel(worker);
  PacketId packet_count = 0;
  Timer traffic_timer(loop);
  traffic_timer.start_periodic(10us, [&] {
    send_inbound(++packet_count);
    send_outbound(packet_count);
  });
  loop.run_for(settle_time);
  move_tunnel(get_worker(1));
  loop.run_for(settle_time);
  traffic_timer.cancel();
  EXPECT_THAT(collect_delivered_ids(), SizeIs(packet_count));
  EXPECT_THAT(collect_sent_packets(), SizeIs(packet_count));
  EXPECT_TRUE(std::ranges::is_sorted(collect_delivered_ids()));
  EXPECT_TRUE(std::ranges::is_sorted(collect_sent_packets(), {}, &DecryptedPacket::id));
}

TEST_F(DirectPathTest, AnswersNoProbeWithoutAnOutwardLink) {
  for (const bool is_operational : {false, true}) {
    edge_interfaces[0]->is_operational = is_operational;
    frontends[0].send_record(worker, {.type = LinkRecordType::probe_request});
    loop.run_for(settle_time);
    EXPECT_EQ(frontends[0].get_probe_response_count(), is_operational ? 1 : 0);
  }
}

}  // namespace
}  // namespace ipsecgw
