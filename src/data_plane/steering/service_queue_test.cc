// Packets of networks' service addresses, through a front end.
#include "data_plane/steering/testing/forwarder_fixture.h"

namespace ipsecgw {
namespace {

// Both networks have the service address 10.1.9.0, which their tunnels' prefixes contain. Its peers
// are 10.2.0.10, behind the VTEP, and 10.1.2.10, behind a tunnel.
class ServiceAddressTest : public ForwarderFixture {
 protected:
  ServiceAddressTest() {
    start_forwarding();
    set_service(100, "198.51.100.2:4789", "10.1.9.0");
    set_service(200, "198.51.100.3:4789", "10.1.9.0");
    finish_iteration();
  }

  void set_service(Vni vni, std::string_view vtep, std::string_view address) {
    proto::SteeringUpdate update = make_next_update();
    proto::NetworkRecord& network = *update.add_networks() = make_network_record(vni, vtep);
    network.set_tenant(std::to_string(vni));
    if (!address.empty()) network.set_service_address(to_proto(IpAddress::parse(address).value()));
    for (const char* peer : {"10.2.0.10", "10.1.2.10"}) {
      network.add_service_peers(to_proto(IpAddress::parse(peer).value()));
    }
    apply_update(update);
  }

  static Bytes make_frame(Vni vni, std::string_view source) {
    return make_vxlan_datagram({vni, test_gateway_mac, test_router_mac},
                               make_udp_packet(source, "10.1.9.0:40000"));
  }

  std::vector<Vni> take_packet_vnis() {
    finish_iteration();
    std::vector<Vni> vnis;
    for (const auto& packet : forwarder_.take_events().service_packets)
      vnis.push_back(packet.vni());
    return vnis;
  }

  void send_from_controller(const Bytes& bytes, NetworkUid network_uid = 0) {
    proto::ControlMessage message;
    proto::HostPacket& packet = *message.mutable_host_packets()->add_packets();
    packet.set_vni(100);
    packet.set_network_uid(network_uid);
    packet.set_ip_packet(copy_to_string(bytes));
    forwarder_.handle_message(controller_id, message, time_);
    finish_iteration();
  }
};

TEST_F(ServiceAddressTest, OnlyPeersReachTheControllers) {
  receive_vxlan("198.51.100.2", make_frame(100, "10.2.0.10:1812"));
  receive_vxlan("198.51.100.2", make_frame(100, "10.2.0.11:1812"));
  receive_vxlan("198.51.100.2", make_frame(200, "10.2.0.10:1812"));
  workers_[1].port.write_record(frontend_link_id_,
                                {.type = LinkRecordType::transit_datagram, .tunnel_index = 2},
                                make_frame(100, "10.1.2.10:1812"));
  receive_segments(workers_[1]);

  EXPECT_THAT(take_packet_vnis(), testing::ElementsAre(100, 100));
  EXPECT_THAT(workers_[0].records, testing::IsEmpty());

  set_service(100, "198.51.100.2:4789", "");
  receive_vxlan("198.51.100.2", make_frame(100, "10.2.0.10:1812"));
  EXPECT_THAT(take_packet_vnis(), testing::IsEmpty());
  EXPECT_THAT(workers_[0].records, testing::SizeIs(1));
}

TEST_F(ServiceAddressTest, FloodOfOneTenantLeavesAnotherItsRate) {
  for (std::size_t count = 0; count < ServiceQueue::max_packet_count; ++count) {
    receive_vxlan("198.51.100.2", make_frame(100, "10.2.0.10:1812"));
  }
  receive_vxlan("198.51.100.3", make_frame(200, "10.2.0.10:1812"));

  const std::vector<Vni> vnis = take_packet_vnis();
  EXPECT_EQ(std::ranges::count(vnis, 100U), ServiceQueue::tenant_burst_packet_count);
  EXPECT_EQ(vnis.back(), 200U);
}

TEST_F(ServiceAddressTest, ControllersReachOnlyPeersByTheLongestPrefix) {
  const Bytes to_vtep = make_udp_packet("10.1.9.0:40000", "10.2.0.10:1812");
  const Bytes to_office = make_udp_packet("10.1.9.0:40000", "10.1.2.10:1812");
  send_from_controller(to_vtep);
  send_from_controller(to_office);
  send_from_controller(to_vtep, /*network_uid=*/1);
  send_from_controller(make_udp_packet("10.1.9.0:40000", "10.2.0.11:1812"));
  send_from_controller(make_udp_packet("10.1.9.1:40000", "10.2.0.10:1812"));

  EXPECT_THAT(vxlan_output_.take_datagrams(),
              testing::ElementsAre(RecordedDatagram{
                  make_endpoint("198.51.100.2:4789"),
                  make_vxlan_datagram({100, test_router_mac, test_gateway_mac}, to_vtep)}));
  const LinkRecord record{.type = LinkRecordType::tenant_packet, .tunnel_index = 2, .vni = 100};
  EXPECT_THAT(workers_[1].records, testing::ElementsAre(testing::Pair(record, to_office)));
}

}  // namespace
}  // namespace ipsecgw
