#include "data_plane/frontend/socket_edge.h"

#include <functional>

#include "data_plane/frontend/abstract_socket.h"
#include "data_plane/packet_io/socket_address.h"
#include "shared/common/log.h"

namespace ipsecgw {

Expected<std::unique_ptr<SocketEdge>> SocketEdge::open(const EdgeConfig& config,
                                                       DropCounters& drops) {
  std::unique_ptr<SocketEdge> edge(new SocketEdge(config, drops));
  // With GRO, a tenant's own UDP aggregate looks like several datagrams, so part of its payload
  // would be read as a VXLAN header. See journal/kernel-vxlan-offloads.md.
  UdpSocketOptions vxlan_options = edge->make_options(config.vxlan_endpoint, /*uses_gro=*/false);
  vxlan_options.accepts_zero_checksum = true;  // RFC 7348, section 5.
  vxlan_options.ignores_path_mtu = true;
  ASSIGN_OR_RETURN(edge->vxlan_, UdpSocket::open(vxlan_options, drops));
  const auto open_socket = [&](const Endpoint& endpoint) {
    return UdpSocket::open(edge->make_options(endpoint, /*uses_gro=*/true), drops);
  };
  ASSIGN_OR_RETURN(edge->nat_t_, open_socket(config.nat_t_endpoint));
  ASSIGN_OR_RETURN(edge->ike_, open_socket(config.ike_endpoint));
  if (config.accepts_raw_esp) {
    const UdpSocketOptions options = edge->make_options(config.nat_t_endpoint, /*uses_gro=*/false);
    ASSIGN_OR_RETURN(edge->raw_esp_sender_,
                     UdpSocket::open_raw_esp(options, /*is_send_only=*/true, drops));
  }
  auto too_big_receiver = UdpSocket::open_too_big_receiver(
      edge->make_options(config.nat_t_endpoint, /*uses_gro=*/false), drops);
  if (too_big_receiver) {
    edge->too_big_receiver_ = std::move(*too_big_receiver);
  } else {
    log_info("ESP above a path MTU will be fragmented: {}", too_big_receiver.error().to_string());
  }
  return edge;
}

EdgeOutputs SocketEdge::get_outputs() {
  return {.ike = *ike_, .nat_t = *nat_t_, .vxlan = *vxlan_, .raw_esp = raw_esp_sender_.get()};
}

void SocketEdge::add_inputs(PacketThread& thread, PacketRouter& router) {
  thread.add_input(*ike_, std::bind_front(&PacketRouter::handle_ike_datagrams, &router));
  thread.add_input(*nat_t_, std::bind_front(&PacketRouter::handle_nat_t_datagrams, &router));
  thread.add_input(
      *vxlan_, [&router](auto datagrams, TimePoint) { router.handle_vxlan_datagrams(datagrams); });
  if (too_big_receiver_) {
    thread.add_input(*too_big_receiver_,
                     std::bind_front(&PacketRouter::handle_icmp_messages, &router));
  }
}

void SocketEdge::run_maintenance(PacketThread& thread, PacketRouter& router) {
  if (!raw_esp_sender_ || raw_esp_receiver_ || is_input_released_) return;
  const Endpoint& endpoint = raw_esp_sender_->get_local_endpoint();
  auto lock = bind_abstract_socket("ipsecgw-raw-esp/" + endpoint.address.to_string());
  if (!lock) return;
  auto receiver = UdpSocket::open_raw_esp(make_options(endpoint, /*uses_gro=*/false),
                                          /*is_send_only=*/false, drops_);
  if (!receiver) return log_error("cannot receive raw ESP: {}", receiver.error().to_string());
  raw_esp_lock_.emplace(std::move(*lock));
  raw_esp_receiver_ = std::move(*receiver);
  thread.add_input(*raw_esp_receiver_,
                   std::bind_front(&PacketRouter::handle_nat_t_datagrams, &router));
}

void SocketEdge::release_input() {
  is_input_released_ = true;
  raw_esp_lock_.reset();  // The replay window drops the second copy of each packet.
  // SO_REUSEPORT never selects a connected socket, which can still send to any address.
  for (const UdpSocket* socket : {ike_.get(), nat_t_.get(), vxlan_.get()}) {
    const SocketAddress address = SocketAddress::from_endpoint(socket->get_local_endpoint());
    if (connect(socket->get_descriptor(), &address.generic, address.get_size()) != 0) {
      log_warning("cannot release the input of {}: errno={}",
                  socket->get_local_endpoint().to_string(), errno);
    }
  }
}

double SocketEdge::get_queue_occupancy() const {
  double occupancy = 0;
  for (const UdpSocket* socket :
       {vxlan_.get(), nat_t_.get(), ike_.get(), raw_esp_receiver_.get()}) {
    if (socket != nullptr) occupancy = std::max(occupancy, socket->get_queue_occupancy());
  }
  return occupancy;
}

UdpSocketOptions SocketEdge::make_options(const Endpoint& endpoint, bool uses_gro) const {
  return {.local_endpoint = endpoint,
          .is_port_shared = true,
          .is_transparent = is_transparent_,
          .uses_gro = uses_gro,
          .has_receive_timestamps = true,
          .reads_ds_field = true};
}

}  // namespace ipsecgw
