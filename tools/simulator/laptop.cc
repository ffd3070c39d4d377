#include "simulator/laptop.h"

#include <cstring>

#include "control_plane/ike/message.h"
#include "data_plane/esp/transform.h"
#include "data_plane/steering/ike_queue.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw::simulator {
namespace {

constexpr Duration laptop_retransmission_timeout = 1s;
constexpr unsigned max_laptop_transmission_count = 4;

// The last bytes of each test packet.
struct LaptopPacketLabel {
  Vni vni = 0;
  std::uint32_t laptop_index = 0;
  std::uint64_t packet_number = 0;

  [[nodiscard]] static LaptopPacketLabel read_from(ByteSpan packet) {
    LaptopPacketLabel label;
    std::memcpy(&label, packet.last(sizeof(label)).data(), sizeof(label));
    return label;
  }
};

}  // namespace

Laptop::Laptop(Cluster& cluster, std::uint32_t index, const proto::RemoteEndpointRecord& endpoint,
               std::string user_name)
    : cluster_(cluster),
      index_(index),
      network_(*cluster.store.get_state().networks.find_record(endpoint.vni())),
      gateway_id_(endpoint.gateway_id()),
      user_name_(std::move(user_name)),
      mapping_{make_indexed_address("100.80.0.0", index), 4500} {}

void Laptop::sign_in() {
  shut_down();
  client_.emplace(cluster_.sampler.sample_bits(), user_name_, std::string(password));
  client_->request_address(assigned_address_);
  client_->first_request.responder_id_body =
      ike::encode_identity(ike::Identity::from_domain_name(gateway_id_));
  client_->first_request.notifies.push_back({ike::NotifyType::initial_contact});
  send_request(client_->make_sa_init_request(
      {mapping_, cluster_.edge.get_gateway().nat_t, /*is_nat_t_port=*/true}));
}

void Laptop::sign_out() {
  if (child_) {
    send_ike_message(
        client_->encrypt_request({.deletes_ike_sa = true}, ike::ExchangeType::informational));
  }
  shut_down();
}

void Laptop::shut_down() {
  send_request(std::nullopt);
  client_.reset();
  child_.reset();
  received_numbers_.clear();
}

void Laptop::send_packets() {
  if (!child_) return;
  const proto::VxlanRoute& route = network_.routes(0);
  const IpAddress cloud_host = to_ip_prefix(route.prefix()).address;
  const peer::GatewayEndpoints& gateway = cluster_.edge.get_gateway();

  const Bytes packet = create_packet(assigned_address_, cloud_host);
  const esp::Transform transform = esp::Transform::create_outbound(*child_);
  Bytes payload(transform.get_packet_size(packet.size()));
  transform.encrypt_packet(sent_packet_count_, /*iv=*/sent_packet_count_, packet, payload);
  cluster_.edge.send_burst(external_address, {{mapping_, gateway.nat_t, std::move(payload)}});

  Bytes frame = create_packet(cloud_host, assigned_address_);
  frame.insert(frame.begin(), vxlan_headers_size, 0);
  write_vxlan_headers(
      frame, {.vni = network_.vni(), .destination_mac = to_mac_address(network_.gateway_mac())});
  cluster_.edge.send_burst(external_address,
                           {{to_endpoint(route.vtep()), gateway.vxlan, std::move(frame)}});
}

bool Laptop::has_delivered_since(TimePoint time) const {
  return std::min(last_inbound_send_time_, last_outbound_send_time_) >= time;
}

void Laptop::handle_datagram(const ReceivedDatagram& datagram) {
  const ByteSpan payload = datagram.payload;
  const bool is_keepalive = payload.size() == 1;
  if (!client_ || datagram.destination != mapping_ || is_keepalive) return;
  if (read_big_endian<Spi>(payload.data()) != 0) return handle_esp_packet(payload);
  handle_ike_message(payload.subspan(non_esp_marker.size()));
}

void Laptop::handle_vxlan_datagram(ByteSpan datagram) {
  constexpr std::size_t vni_offset = 4;
  if (const Vni vni = read_big_endian<std::uint32_t>(&datagram[vni_offset]) >> 8U;
      vni != get_vni()) {
    cluster_.trace.report_violation("P6", "a packet of laptop {} reached VNI {}", index_, vni);
  }
  record_arrival(datagram, last_inbound_send_time_);
}

std::uint32_t Laptop::read_laptop_index(ByteSpan vxlan_datagram) {
  return LaptopPacketLabel::read_from(vxlan_datagram).laptop_index;
}

void Laptop::send_request(std::optional<Bytes> request, unsigned transmission_count) {
  request_ = std::move(request);
  if (!request_) return retransmission_timer_.cancel();
  send_ike_message(*request_);
  retransmission_timer_.start_once(laptop_retransmission_timeout, [=, this] {
    if (transmission_count + 1 == max_laptop_transmission_count) return shut_down();
    send_request(request_, transmission_count + 1);
  });
}

void Laptop::send_ike_message(Bytes message) {
  message.insert(message.begin(), non_esp_marker.size(), 0);
  cluster_.edge.send_burst(external_address,
                           {{mapping_, cluster_.edge.get_gateway().nat_t, std::move(message)}});
}

void Laptop::handle_ike_message(ByteSpan message) {
  const ike::Header header = ike::parse_header(message).value();
  const ike::IkeSaKeys& keys = client_->get_keys();
  if (header.initiator_spi != keys.initiator_spi) return;
  if (!header.is_response) {
    if (header.exchange_type == ike::ExchangeType::create_child_sa) return sign_in();
    if (const auto response = client_->answer_request(message)) send_ike_message(*response);
    if (client_->is_deleted) shut_down();
    return;
  }
  if (!request_ || header.message_id != ike::parse_header(*request_).value().message_id) return;
  if (header.responder_spi == 0) return;  // The gateway refuses IKE_SA_INIT, or asks for a cookie.
  send_request(client_->handle_response(message));
  if (request_) return;
  if (!client_->is_established()) return shut_down();
  child_ = client_->derive_child();
  assigned_address_ = client_->get_assigned_address();
  cluster_.trace.print_event("laptop {} has {}", index_, assigned_address_.to_string());
  cluster_.trace.count_event("laptop runs: sign-ins");
}

void Laptop::handle_esp_packet(ByteSpan packet) {
  if (!child_) return;
  const std::uint64_t number = esp::parse_header(packet).value().low_sequence_number;
  Bytes output(packet.size());
  // Every child has the same SPI, so a packet of an earlier one fails here.
  const auto inner = esp::Transform::create_inbound(*child_).decrypt_packet(number, packet, output);
  if (!inner) return;
  if (!received_numbers_.insert(number).second) {
    cluster_.trace.report_violation("P1", "laptop {} got sequence number {} twice", index_, number);
  }
  const LaptopPacketLabel label = LaptopPacketLabel::read_from(inner->bytes);
  if (label.vni != get_vni() || inner->info.destination != assigned_address_) {
    cluster_.trace.report_violation("P6", "laptop {} got a packet for {} in VNI {}", index_,
                                    inner->info.destination.to_string(), label.vni);
  }
  // Otherwise it was sent for a laptop that had this address before.
  if (label.laptop_index == index_) record_arrival(inner->bytes, last_outbound_send_time_);
}

Bytes Laptop::create_packet(const IpAddress& source, const IpAddress& destination) {
  const LaptopPacketLabel label{get_vni(), index_, ++sent_packet_count_};
  Bytes packet(64);
  std::memcpy(&packet[packet.size() - sizeof(label)], &label, sizeof(label));
  write_udp_packet_headers(packet, {source, 9}, {destination, 9});
  undelivered_send_times_.emplace(label.packet_number, cluster_.loop.get_time());
  return packet;
}

void Laptop::record_arrival(ByteSpan packet, TimePoint& last_send_time) {
  const std::uint64_t number = LaptopPacketLabel::read_from(packet).packet_number;
  const auto entry = undelivered_send_times_.extract(number);
  if (entry.empty()) {
    return cluster_.trace.report_violation("P2", "packet {} of laptop {} was delivered twice",
                                           number, index_);
  }
  last_send_time = std::max(last_send_time, entry.mapped());
  cluster_.trace.count_event("laptop runs: packets");
}

}  // namespace ipsecgw::simulator
