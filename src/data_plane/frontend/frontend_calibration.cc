#include "data_plane/frontend/frontend_calibration.h"

#include "data_plane/packet_io/cpu_throttle.h"
#include "data_plane/rate_control/calibration.h"
#include "data_plane/steering/forwarder.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr TunnelIndex tunnel_index = 1;
constexpr Vni vni = 1;
constexpr TimePoint virtual_time{1h};

// A forwarder with one tunnel, between one socket that plays the peer and the VTEP and one that
// plays the worker.
class Calibration {
 public:
  Expected<void> start_forwarder(const IpAddress& address, std::size_t mtu) {
    DropCounters& drops = counters_.drops;
    for (auto* socket : {&remote_socket_, &nat_t_socket_, &vxlan_socket_}) {
      ASSIGN_OR_RETURN(*socket, open_calibration_socket(address, drops, /*uses_gso=*/false));
    }
    ASSIGN_OR_RETURN(link_socket_, open_calibration_socket(address, drops));
    ASSIGN_OR_RETURN(worker_socket_, open_calibration_socket(address, drops));

    worker_port_.emplace(make_link_member_id(worker_), mtu, *worker_socket_, drops);
    worker_port_->add_member(make_link_member_id(incarnation_), link_socket_->get_local_endpoint());
    forwarder_.emplace(ForwarderConfig{.incarnation = incarnation_, .mtu = mtu}, *link_socket_,
                       counters_, virtual_time);
    forwarder_->handle_message({}, make_steering_update(), virtual_time);
    forwarder_->get_packet_router().open_edge(
        {.ike = *nat_t_socket_, .nat_t = *nat_t_socket_, .vxlan = *vxlan_socket_});
    return {};
  }

  BatchCost run_batch(std::size_t packet_size) {
    send_packets(packet_size);
    PacketRouter& router = forwarder_->get_packet_router();
    const BatchCost start{read_thread_cpu_time(), get_forwarded_count()};
    drain_input(*link_socket_, [&](auto batch) { router.handle_link_segments(batch); });
    drain_input(*nat_t_socket_,
                [&](auto batch) { router.handle_nat_t_datagrams(batch, virtual_time); });
    drain_input(*vxlan_socket_, [&](auto batch) { router.handle_vxlan_datagrams(batch); });
    std::ignore = forwarder_->finish_iteration(virtual_time);
    const Duration cpu_time = read_thread_cpu_time() - start.cpu_time;
    drain_input(*remote_socket_, [](auto /*batch*/) {});
    drain_input(*worker_socket_, [](auto /*batch*/) {});
    return {cpu_time, get_forwarded_count() - start.forwarded_count};
  }

 private:
  [[nodiscard]] proto::ControlMessage make_steering_update() const {
    const Endpoint& remote = remote_socket_->get_local_endpoint();
    const proto::IpPrefix prefix = to_proto(IpPrefix{remote.address.fill_host_bits(0, false), 0});
    proto::ControlMessage message;
    proto::SteeringUpdate& update = *message.mutable_steering_update();

    proto::SteeringNode& node = *update.add_nodes();
    *node.mutable_owner() = to_proto(worker_.owner);
    *node.add_link_endpoints() = to_proto(worker_socket_->get_local_endpoint());

    proto::NetworkRecord& network = *update.add_networks();
    network.set_vni(vni);
    proto::VxlanRoute& route = *network.add_routes();
    *route.mutable_prefix() = prefix;
    *route.mutable_vtep() = to_proto(remote);

    proto::SteeringTunnel& tunnel = *update.add_tunnels();
    tunnel.set_vni(vni);
    *tunnel.add_remote_prefixes() = prefix;
    tunnel.mutable_target()->set_tunnel_index(tunnel_index);
    tunnel.mutable_target()->set_epoch(1);
    *tunnel.mutable_target()->mutable_worker() = to_proto(worker_);
    return message;
  }

  // Queues a batch in the edge sockets, and as many packets from the worker in the link socket.
  void send_packets(std::size_t packet_size) {
    const Endpoint& remote = remote_socket_->get_local_endpoint();
    Bytes esp_packet(packet_size);
    write_big_endian(esp_packet.data(), make_inbound_spi(tunnel_index, 1));
    Bytes vxlan_packet(vxlan_headers_size + packet_size);
    write_vxlan_headers(vxlan_packet,
                        {.vni = vni, .ether_type = get_ether_type(remote.address.get_family())});
    write_udp_packet_headers(std::span(vxlan_packet).subspan(vxlan_headers_size), remote, remote);

    const LinkMemberId frontend = make_link_member_id(incarnation_);
    for (std::size_t count = 0; count < calibration_batch_size / 2; ++count) {
      remote_socket_->send_datagram(nat_t_socket_->get_local_endpoint(), esp_packet);
      remote_socket_->send_datagram(vxlan_socket_->get_local_endpoint(), vxlan_packet);
      worker_port_->write_record(
          frontend, {.type = LinkRecordType::peer_datagram, .endpoint = remote}, esp_packet);
      worker_port_->write_record(
          frontend, {.type = LinkRecordType::vtep_datagram, .endpoint = remote}, vxlan_packet);
    }
    worker_port_->flush_segments();
  }

  [[nodiscard]] std::uint64_t get_forwarded_count() const {
    return counters_.sent_to_peers.get_value() + counters_.sent_to_tenants.get_value();
  }

  SecureRandom random_;
  const IncarnationId incarnation_ = IncarnationId::generate(random_);
  const WorkerId worker_{OwnerId::generate(random_), 0};
  PacketCounters counters_;
  std::unique_ptr<UdpSocket> remote_socket_;
  std::unique_ptr<UdpSocket> nat_t_socket_;
  std::unique_ptr<UdpSocket> vxlan_socket_;
  std::unique_ptr<UdpSocket> link_socket_;
  std::unique_ptr<UdpSocket> worker_socket_;
  std::optional<LinkPort> worker_port_;
  std::optional<Forwarder> forwarder_;
};

}  // namespace

Expected<proto::CostModel> calibrate_frontend(const IpAddress& address, std::size_t mtu,
                                              double cpu_share) {
  Calibration calibration;
  RETURN_IF_ERROR(calibration.start_forwarder(address, mtu));
  proto::CostModel model;
  model.set_cpu_share(static_cast<float>(cpu_share));
  ASSIGN_OR_RETURN(*model.add_costs(), measure_packet_cost([&](std::size_t size) {
    return calibration.run_batch(size);
  }));
  return model;
}

}  // namespace ipsecgw
