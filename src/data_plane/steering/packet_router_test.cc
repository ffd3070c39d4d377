#include "data_plane/steering/testing/forwarder_fixture.h"
#include "shared/packet/checksum.h"

namespace ipsecgw {
namespace {

using enum LinkRecordType;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

using PacketRouterTest = ForwarderFixture;

Bytes encapsulate_packet(Vni vni, ByteSpan packet, EtherType ether_type = EtherType::ipv4) {
  return make_vxlan_datagram({vni, test_gateway_mac, test_router_mac, ether_type}, packet);
}

TEST_F(PacketRouterTest, SteersEspBySpi) {
  start_forwarding();
  for (const TunnelIndex index : {1, 2, 3}) receive_nat_t(make_esp_packet(index));
  finish_iteration();

  for (const TunnelIndex index : {1, 2, 3}) {
    EXPECT_THAT(workers_[index - 1].records,
                ElementsAre(Pair(LinkRecord{.type = esp_packet, .endpoint = peer_},
                                 make_esp_packet(index))));
  }
}

TEST_F(PacketRouterTest, SteersTenantPacketsByVniAndLongestPrefix) {
  struct Case {
    std::string_view vtep;
    Vni vni;
    Bytes packet;
    TunnelIndex expected_tunnel;
    std::size_t expected_worker;
  };
  const std::vector<Case> cases = {
      {"198.51.100.2", 100, make_udp_packet("10.2.0.2:1", "10.1.1.5:2"), 1, 0},
      {"198.51.100.2", 100, make_udp_packet("10.2.0.2:1", "10.1.2.5:2"), 2, 1},
      {"198.51.100.2", 100, make_udp_packet("10.2.0.2:1", "10.1.2.5:2", 8972), 2, 1},
      {"198.51.100.3", 200, make_udp_packet("10.2.0.2:1", "10.1.2.5:2"), 3, 2},
      {"198.51.100.3", 200, make_udp_packet("[fd00::1]:1", "[2001:db8::5]:2"), 4, 2}};
  start_forwarding();
  for (const Case& test_case : cases) {
    const AddressFamily family = parse_ip_packet(test_case.packet)->source.get_family();
    Bytes datagram = encapsulate_packet(test_case.vni, test_case.packet, get_ether_type(family));
    datagram.push_back(0);  // Ethernet padding.
    receive_vxlan(test_case.vtep, datagram);
    finish_iteration();

    const LinkRecord expected{
        .type = tenant_packet, .tunnel_index = test_case.expected_tunnel, .vni = test_case.vni};
    EXPECT_THAT(std::exchange(workers_[test_case.expected_worker].records, {}),
                ElementsAre(Pair(expected, test_case.packet)));
  }
}

TEST_F(PacketRouterTest, SteersIpv6TransitBetweenTunnelsOfOneWorker) {
  start_forwarding();
  const Bytes packet = make_udp_packet("[fd00::5]:1", "[2001:db8::5]:2");
  for (const Bytes& payload : {packet, make_udp_packet("[fd00::5]:1", "[fd01::5]:2")}) {
    workers_[2].port.write_record(frontend_link_id_, {.type = transit_datagram, .tunnel_index = 3},
                                  encapsulate_packet(200, payload, EtherType::ipv6));
  }
  receive_segments(workers_[2]);
  finish_iteration();

  EXPECT_THAT(
      workers_[2].records,
      ElementsAre(
          Pair(LinkRecord{.type = tenant_packet, .tunnel_index = 4, .vni = 200, .is_transit = true},
               packet)));
  EXPECT_EQ(counters_.drops.get_count(DropReason::no_route), 1U);
}

TEST_F(PacketRouterTest, SteersTransitOnlyToAnotherTunnelOfTheSameNetwork) {
  start_forwarding();
  const Bytes packet = make_udp_packet("10.1.2.5:1", "10.1.1.5:2");
  const auto send_transit = [&](TunnelIndex source, Vni vni) {
    workers_[0].port.write_record(frontend_link_id_,
                                  {.type = transit_datagram, .tunnel_index = source},
                                  encapsulate_packet(vni, packet));
  };
  send_transit(2, 100);
  send_transit(1, 100);
  send_transit(3, 100);
  send_transit(2, 200);
  receive_segments(workers_[0]);
  finish_iteration();

  EXPECT_THAT(
      workers_[0].records,
      ElementsAre(
          Pair(LinkRecord{.type = tenant_packet, .tunnel_index = 1, .vni = 100, .is_transit = true},
               packet)));
  EXPECT_THAT(workers_[2].records, IsEmpty());
  EXPECT_EQ(counters_.drops.get_count(DropReason::no_route), 1U);
  EXPECT_EQ(counters_.drops.get_count(DropReason::vni_mismatch), 2U);
}

TEST_F(PacketRouterTest, RefusesTransitToAnAddressWhoseLongestPrefixLeadsToAVtep) {
  start_forwarding();
  proto::SteeringUpdate update = make_next_update();
  proto::NetworkRecord& network = *update.add_networks();
  network = make_network_record(100, "198.51.100.2:4789");
  const proto::VxlanRoute route = network.routes(0);
  for (const char* prefix : {"0.0.0.0/0", "10.1.1.128/25"}) {
    *(*network.add_routes() = route).mutable_prefix() = to_proto(make_prefix(prefix));
  }
  apply_update(update);
  for (const char* destination : {"10.1.1.5:2", "10.1.1.200:2", "192.0.2.1:2"}) {
    workers_[0].port.write_record(
        frontend_link_id_, {.type = transit_datagram, .tunnel_index = 2},
        encapsulate_packet(100, make_udp_packet("10.1.2.5:1", destination)));
  }
  receive_segments(workers_[0]);
  finish_iteration();

  EXPECT_THAT(workers_[0].records, testing::SizeIs(1));
  EXPECT_EQ(counters_.drops.get_count(DropReason::selector_mismatch), 2U);
}

TEST_F(PacketRouterTest, UnleasedAddressOfAPoolHasNoRoute) {
  start_forwarding();
  for (const bool has_pool : {true, false}) {
    proto::SteeringUpdate update = make_next_update();
    proto::NetworkRecord& network = *update.add_networks();
    network = make_network_record(100, "198.51.100.2:4789");
    if (has_pool) *network.add_address_pools() = to_proto(make_prefix("10.1.1.128/25"));
    apply_update(update);
    workers_[0].port.write_record(
        frontend_link_id_, {.type = transit_datagram, .tunnel_index = 2},
        encapsulate_packet(100, make_udp_packet("10.1.2.5:1", "10.1.1.200:2")));
    receive_segments(workers_[0]);
    finish_iteration();

    EXPECT_THAT(workers_[0].records, testing::SizeIs(has_pool ? 0 : 1));
    EXPECT_EQ(counters_.drops.get_count(DropReason::no_route), 1U);
  }
}

TEST_F(PacketRouterTest, RefusesTransitFromAnEarlierNetworkOfTheSameVniAndIndex) {
  start_forwarding();
  proto::SteeringUpdate update = make_next_update();
  (*update.add_networks() = make_network_record(100, "198.51.100.2:4789")).set_uid(8);
  apply_update(update);
  const Bytes packet = make_udp_packet("10.1.2.5:1", "10.1.1.5:2");
  for (const NetworkUid uid : {7, 8}) {
    workers_[0].port.write_record(frontend_link_id_,
                                  {.type = transit_datagram, .tunnel_index = 2, .network_uid = uid},
                                  encapsulate_packet(100, packet));
  }
  receive_segments(workers_[0]);
  finish_iteration();

  const LinkRecord expected{
      .type = tenant_packet, .tunnel_index = 1, .vni = 100, .network_uid = 8, .is_transit = true};
  EXPECT_THAT(workers_[0].records, ElementsAre(Pair(expected, packet)));
  EXPECT_EQ(counters_.drops.get_count(DropReason::vni_mismatch), 1U);
}

TEST_F(PacketRouterTest, CountsEachDropUnderItsReason) {
  using enum DropReason;
  const Bytes packet = make_udp_packet("10.2.0.2:1", "10.1.1.5:2");
  const MacAddress multicast_mac{{1, 0, 0x5e, 0, 0, 1}};
  // An empty VTEP address stands for the NAT-T socket.
  const std::vector<std::tuple<std::string_view, Bytes, DropReason>> cases = {
      {"", {}, malformed_esp},
      {"", make_esp_packet(1, 7), malformed_esp},
      {"", make_esp_packet(0), unknown_tunnel},
      {"", make_esp_packet(max_tunnel_index), unknown_tunnel},
      {"", make_esp_packet(1, max_steered_packet_size + 1), packet_too_large},
      {"", Bytes(31), malformed_ike},
      {"198.51.100.2", Bytes(21, 8), malformed_vxlan},
      {"198.51.100.2", Bytes(100), malformed_vxlan},
      {"198.51.100.2", encapsulate_packet(300, packet), unknown_vni},
      {"198.51.100.2", encapsulate_packet(200, packet), unknown_vtep},
      {"198.51.100.2", encapsulate_packet(100, packet, EtherType{0x8100}), unsupported_ether_type},
      {"198.51.100.2", encapsulate_packet(100, packet, EtherType::ipv6), malformed_ip_packet},
      {"198.51.100.2", encapsulate_packet(100, {}), malformed_ip_packet},
      {"198.51.100.2", encapsulate_packet(100, make_udp_packet("10.2.0.2:1", "10.3.0.1:2")),
       no_route},
      {"198.51.100.3", make_vxlan_datagram({200, multicast_mac}, packet), no_route}};
  start_forwarding();
  receive_nat_t({0xff});  // A NAT keepalive is consumed, not dropped.
  for (const auto& [vtep, payload, reason] : cases) {
    const std::uint64_t previous_count = counters_.drops.get_count(reason);
    vtep.empty() ? receive_nat_t(payload) : receive_vxlan(vtep, payload);
    EXPECT_EQ(counters_.drops.get_count(reason), previous_count + 1) << to_string(reason);
  }
  finish_iteration();

  EXPECT_EQ(counters_.drops.get_total_count(), cases.size());
  for (const Worker& worker : workers_) EXPECT_THAT(worker.records, IsEmpty());
}

TEST_F(PacketRouterTest, SegmentsATcpAggregate) {
  const IpHeader header{make_address("10.2.0.2"), make_address("10.1.0.5"), ip_protocol_tcp};
  Bytes segment(20 + 40 * 1360);
  segment[12] = 0x50;
  write_big_endian(
      &segment[tcp_checksum_offset],
      sum_pseudo_header(header.source, header.destination, header.protocol, segment.size()));
  start_forwarding();

  receive_vxlan("198.51.100.2", encapsulate_packet(100, make_ip_packet(header, segment)));
  finish_iteration();

  EXPECT_THAT(workers_[0].records,
              testing::AllOf(SizeIs(40), testing::Each(Pair(testing::_, SizeIs(1400)))));
}

Bytes make_arp_request(Vni vni, const MacAddress& requester_mac, std::string_view target) {
  Bytes request = decode_hex("0001080006040001 020000000002 0a020002 000000000000 00000000");
  std::ranges::copy(make_address(target).get_bytes(), &request[24]);
  return make_vxlan_datagram({vni, {}, requester_mac, EtherType::arp}, request);
}

TEST_F(PacketRouterTest, AnswersArpOnlyForNextHopsOfRouters) {
  const MacAddress host_mac{{2, 0, 0, 0, 0, 9}};
  const std::vector<std::tuple<MacAddress, std::string_view, bool>> cases = {
      {test_router_mac, "10.2.0.1", true},     {test_router_mac, "169.254.0.1", true},
      {test_router_mac, "10.1.0.5", true},     {test_router_mac, "10.2.0.7", false},
      {test_router_mac, "169.254.0.7", false}, {host_mac, "10.2.0.1", false}};
  start_forwarding();
  for (const auto& [requester_mac, target, is_answered] : cases) {
    receive_vxlan("198.51.100.3", make_arp_request(200, requester_mac, target));

    const auto replies = vxlan_output_.take_datagrams();
    ASSERT_EQ(replies.size(), is_answered ? 1U : 0U) << target;
    for (const RecordedDatagram& reply : replies) {
      EXPECT_EQ(reply.destination, make_endpoint("198.51.100.3:4789"));
      EXPECT_EQ(parse_vxlan_headers(reply.payload),
                (VxlanHeaders{200, test_router_mac, test_gateway_mac, EtherType::arp}));
    }
  }
}

TEST_F(PacketRouterTest, AnswersArpIfARemotePrefixIsLongerThanEveryRoute) {
  start_forwarding();
  proto::SteeringUpdate update = make_next_update();
  proto::NetworkRecord& network = *update.add_networks();
  network = make_network_record(100, "198.51.100.2:4789");
  for (const char* prefix : {"10.0.0.0/8", "10.1.1.0/24", "10.1.1.128/25", "10.1.2.64/26"}) {
    *network.add_routes() = network.routes(0);
    *network.mutable_routes()->rbegin()->mutable_prefix() = to_proto(make_prefix(prefix));
  }
  for (const TunnelIndex index : {5, 6}) {
    add_tunnel(update, make_tunnel_target(index, 11, workers_[0].id), 100, "10.7.0.0/16")
        .set_route_priority(1);
  }
  apply_update(update);
  const std::map<std::string_view, bool> cases = {
      {"10.1.0.5", true}, {"10.1.1.5", false},  {"10.1.1.200", false},
      {"10.1.2.5", true}, {"10.1.2.70", false}, {"10.1.2.200", true},
      {"10.1.3.5", true}, {"10.7.0.5", true},   {"10.8.0.5", false}};
  for (const auto& [target, is_answered] : cases) {
    receive_vxlan("198.51.100.2", make_arp_request(100, test_router_mac, target));

    EXPECT_EQ(vxlan_output_.take_datagrams().size(), is_answered ? 1U : 0U) << target;
  }
}

TEST_F(PacketRouterTest, EchoesAMarkerAfterEarlierDatagramsHaveLeft) {
  start_forwarding();
  Worker& worker = workers_[0];
  const Endpoint vtep = make_endpoint("198.51.100.2:4789");
  worker.port.write_record(frontend_link_id_, {.type = peer_datagram, .endpoint = peer_}, Bytes{1});
  worker.port.write_record(frontend_link_id_, {.type = vtep_datagram, .endpoint = vtep}, Bytes{2});
  worker.port.write_record(frontend_link_id_,
                           {.type = echo_request, .tunnel_index = 1, .epoch = 11});

  receive_segments(worker);

  EXPECT_THAT(nat_t_output_.take_datagrams(), ElementsAre(RecordedDatagram{peer_, {1}}));
  EXPECT_THAT(vxlan_output_.take_datagrams(), ElementsAre(RecordedDatagram{vtep, {2}}));
  EXPECT_THAT(link_output_.take_datagrams(), IsEmpty());
  finish_iteration();
  EXPECT_THAT(worker.records,
              ElementsAre(Pair(LinkRecord{.type = echo_response, .tunnel_index = 1, .epoch = 11},
                               IsEmpty())));
}

TEST_F(PacketRouterTest, DeclinedEgressIgnoresProbesButSendsDatagrams) {
  start_forwarding();
  forwarder_.get_packet_router().set_egress_declined(true);
  Worker& worker = workers_[0];
  worker.port.write_record(frontend_link_id_,
                           {.type = peer_datagram, .endpoint = make_endpoint("192.0.2.2:4500")},
                           Bytes{1});
  worker.port.write_record(frontend_link_id_, {.type = probe_request});

  receive_segments(worker);
  finish_iteration();

  EXPECT_THAT(worker.records, IsEmpty());
  EXPECT_EQ(nat_t_output_.take_datagrams().size(), 1U);
}

TEST_F(PacketRouterTest, DropsRawEspUnlessEdgeHasOutputForIt) {
  start_forwarding();
  const Endpoint peer{make_endpoint("192.0.2.2:500").address, raw_esp_port};
  workers_[0].port.write_record(frontend_link_id_, {.type = peer_datagram, .endpoint = peer},
                                Bytes{1});

  receive_segments(workers_[0]);

  EXPECT_THAT(nat_t_output_.take_datagrams(), IsEmpty());
  EXPECT_EQ(counters_.drops.get_count(DropReason::raw_esp_disabled), 1U);
}

TEST_F(PacketRouterTest, AnswersProbesOnlyWhileTheEdgeIsOpen) {
  Worker& worker = workers_[0];
  const auto send_probe = [&] {
    worker.port.write_record(frontend_link_id_, {.type = peer_datagram}, Bytes{1});
    worker.port.write_record(frontend_link_id_, {.type = probe_request});
    receive_segments(worker);
    finish_iteration();
  };
  apply_update(make_initial_update());
  send_probe();
  EXPECT_THAT(worker.records, IsEmpty());

  start_forwarding();
  send_probe();
  EXPECT_THAT(worker.records, ElementsAre(Pair(LinkRecord{.type = probe_response}, IsEmpty())));
  EXPECT_EQ(counters_.drops.get_count(DropReason::edge_closed), 1U);
}

TEST_F(PacketRouterTest, SteersForwardedPacketsAgainButNeverBack) {
  start_forwarding();
  const LinkRecord esp{.type = esp_packet, .is_forwarded = true, .endpoint = peer_};
  const LinkRecord tenant{
      .type = tenant_packet, .is_forwarded = true, .tunnel_index = 2, .vni = 100};
  LinkPort& port = workers_[0].port;
  port.write_record(frontend_link_id_, esp, make_esp_packet(2));
  port.write_record(frontend_link_id_, tenant, Bytes{1});
  port.write_record(frontend_link_id_, esp, make_esp_packet(1));
  port.write_record(frontend_link_id_, {.type = esp_packet}, make_esp_packet(2));

  receive_segments(workers_[0]);
  finish_iteration();

  EXPECT_THAT(workers_[1].records,
              ElementsAre(Pair(esp, make_esp_packet(2)), Pair(tenant, Bytes{1})));
  EXPECT_EQ(counters_.drops.get_count(DropReason::no_worker), 1U);
  EXPECT_EQ(counters_.drops.get_count(DropReason::unexpected_record), 1U);
}

TEST_F(PacketRouterTest, StripsAndAddsTheNonEspMarker) {
  start_forwarding();
  Bytes header = make_ike_header(5, 6);
  Bytes marked_header = header;
  marked_header.insert(marked_header.begin(), 4, 0);
  receive_nat_t(marked_header);
  forwarder_.get_packet_router().handle_ike_datagrams(
      std::array{ReceivedDatagram{.source = peer_, .payload = header}}, time_);

  for (const proto::IkeDatagram& datagram : forwarder_.take_events().ike_datagrams) {
    EXPECT_EQ(datagram.payload(), as_string_view(header));
    proto::ControlMessage reply;
    *reply.mutable_ike_datagram() = datagram;
    forwarder_.handle_message(controller_id, reply, time_);
  }

  EXPECT_THAT(nat_t_output_.take_datagrams(), ElementsAre(RecordedDatagram{peer_, marked_header}));
  EXPECT_THAT(ike_output_.take_datagrams(), ElementsAre(RecordedDatagram{peer_, header}));
}

}  // namespace
}  // namespace ipsecgw
