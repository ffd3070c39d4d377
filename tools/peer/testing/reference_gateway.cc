#include "peer/testing/reference_gateway.h"

namespace ipsecgw::peer {
namespace {

constexpr std::size_t marker_size = sizeof(Spi);

}  // namespace

ReferenceGateway::ReferenceGateway(const TunnelConfig& config, Environment& environment,
                                   TunnelSet& tunnels)
    : config_(config), environment_(environment), tunnels_(tunnels) {
  host_.policy = {.local_id = ike::Identity::parse(credentials.gateway_id).value(),
                  .remote_id = ike::Identity::parse(config.peer_id).value(),
                  .psk = copy_to_secret(as_byte_span(credentials.psk)),
                  .local_prefixes = {config.network.prefix},
                  .remote_prefixes = {config.peer_prefix},
                  .child_lifetime = config.profile.get_gateway_lifetimes().child,
                  .ike_lifetime = config.profile.get_gateway_lifetimes().ike};
}

void ReferenceGateway::handle_datagram(TimePoint time, const ReceivedDatagram& datagram) {
  set_time(time);
  const bool is_nat_t_port = datagram.destination == environment_.gateway.nat_t;
  if (datagram.destination == environment_.gateway.vxlan) {
    if (!defects_.drops_packets) handle_vxlan_packet(datagram.payload.subspan(vxlan_headers_size));
  } else if (is_nat_t_port && esp::parse_header(datagram.payload).value().spi != 0) {
    if (!defects_.drops_packets) handle_esp_packet(datagram);
  } else if (!defects_.drops_ike_messages) {
    handle_ike_message(datagram, is_nat_t_port);
  }
}

void ReferenceGateway::handle_timeout(TimePoint time) {
  set_time(time);
  host_.run_due_timeout();
  send_ike_messages();
}

void ReferenceGateway::rekey_child_sa() {
  host_.start_child_rekey();
  send_ike_messages();
}

void ReferenceGateway::delete_all_sas() {
  std::ignore = host_.run_step(&ike::Session::delete_all_sas);
  send_ike_messages();
}

void ReferenceGateway::set_time(TimePoint time) {
  host_.current_time = time_ = time;
  host_.wall_time = WallTime(time.time_since_epoch());
}

void ReferenceGateway::handle_ike_message(const ReceivedDatagram& datagram, bool is_nat_t_port) {
  const ByteSpan payload = datagram.payload.subspan(is_nat_t_port ? marker_size : 0);
  if (!is_nat_t_port) peer_endpoint_ = datagram.source;
  std::ignore = host_.receive_datagram({{datagram.destination, datagram.source, is_nat_t_port},
                                        Bytes(payload.begin(), payload.end())});
  send_ike_messages();
}

void ReferenceGateway::handle_esp_packet(const ReceivedDatagram& datagram) {
  const esp::Header header = esp::parse_header(datagram.payload).value();
  for (const proto::ChildSaParameters& child : host_.session.get_children()) {
    if (child.inbound_spi() != header.spi) continue;
    const bool is_new = received_numbers_.emplace(child.sa_id(), header.low_sequence_number).second;
    if (is_new || defects_.follows_replays) peer_endpoint_ = datagram.source;
    if (!is_new && !defects_.accepts_replays) return;

    const ByteSpan packet = esp::Transform::create_inbound(child)
                                .decrypt_in_place(header.low_sequence_number, datagram.payload)
                                .value()
                                .bytes;
    const TenantNetwork& network = config_.network;
    Bytes frame(vxlan_headers_size + packet.size());
    write_vxlan_headers(
        frame, {network.vni + defects_.vni_offset, network.router_mac, network.gateway_mac});
    std::ranges::copy(packet, frame.begin() + vxlan_headers_size);
    tunnels_.handle_vtep_datagram(
        time_, {environment_.gateway.vxlan, {network.vtep_address, vtep_port}, frame});
  }
}

void ReferenceGateway::handle_vxlan_packet(ByteSpan packet) {
  for (const proto::ChildSaParameters& child : host_.session.get_children()) {
    if (!child.is_outbound_enabled()) continue;
    const esp::Transform transform = esp::Transform::create_outbound(child);
    Bytes payload(transform.get_packet_size(packet.size()));
    const std::uint64_t number = next_sequence_number_++;
    transform.encrypt_packet(number, /*iv=*/number, packet, payload);
    if (defects_.corrupts_esp) payload.back() ^= 1;
    tunnels_.handle_peer_datagram(time_, time_,
                                  {environment_.gateway.nat_t, peer_endpoint_, payload});
    return;
  }
}

void ReferenceGateway::send_ike_messages() {
  for (auto& [path, payload, transmission_index] : std::exchange(host_.output_queue, {})) {
    if (defects_.drops_ike_messages) continue;
    if (path.is_nat_t_port) payload.insert(payload.begin(), marker_size, 0);
    tunnels_.handle_peer_datagram(time_, time_, {path.local, path.remote, payload});
  }
}

}  // namespace ipsecgw::peer
