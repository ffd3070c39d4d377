#include "control_plane/shard/testing/fake_radius_server.h"

#include "control_plane/radius/testing/test_packets.h"
#include "shared/crypto/mschapv2.h"

namespace ipsecgw {

FakeRadiusServer::FakeRadiusServer(ShardCluster& cluster, Vni vni, std::string initial_secret)
    : secret(std::move(initial_secret)), cluster_(cluster), vni_(vni) {}

void FakeRadiusServer::handle_packet(const proto::HostPacket& packet) {
  if (packet.vni() != vni_) return;
  const TimePoint current_time = cluster_.loop.get_time();
  const auto datagram =
      reassembler_.add_packet(vni_, as_byte_span(packet.ip_packet()), current_time);
  if (!datagram) return;
  const radius::Packet request = radius::parse_packet(datagram->payload).value();
  requests.push_back({*datagram, request});
  if (silent_addresses.contains(datagram->destination.address) ||
      datagram->source.port == radius::disconnect_port ||
      !radius::verify_request(request, as_byte_span(secret))) {
    return;
  }
  const auto [entry, is_new] = responses_.try_emplace({datagram->source.port, datagram->payload});
  auto& [ready_time, bytes] = entry->second;
  if (is_new) {
    const radius::Packet response = request.code == radius::Code::access_request
                                        ? answer_access_request(request)
                                        : radius::Packet{radius::Code::accounting_response};
    ready_time =
        current_time + (response.code == radius::Code::access_accept ? approval_delay : 0s);
    bytes = radius::encode_response(response, request, as_byte_span(secret)).value();
  }
  if (!is_new && current_time < ready_time) return;
  const radius::UdpDatagram answer{datagram->destination, datagram->source, bytes};
  cluster_.loop.post_delayed_task(std::max<Duration>(ready_time - current_time, 1ms),
                                  scope_.bind_callback([this, answer] { send_datagram(answer); }));
}

void FakeRadiusServer::send_datagram(const radius::UdpDatagram& datagram) {
  proto::ControlMessage message;
  for (const Bytes& bytes : radius::encode_ip_packets(datagram, ++fragment_id_, 100)) {
    proto::HostPacket& packet = *message.mutable_host_packets()->add_packets();
    packet.set_vni(vni_);
    packet.set_network_uid(cluster_.state.networks.find_record(vni_)->uid());
    packet.set_ip_packet(copy_to_string(bytes));
  }
  cluster_.frontends.front().send_to_controllers(message);
}

std::vector<radius::Packet> FakeRadiusServer::list_packets(radius::Code code) const {
  std::vector<radius::Packet> packets;
  for (const Request& request : requests) {
    if (request.packet.code == code) packets.push_back(request.packet);
  }
  return packets;
}

radius::Packet FakeRadiusServer::answer_access_request(const radius::Packet& request) {
  using radius::AttributeType;
  ike::EapAuthenticator conversation(Bytes(crypto::mschap_challenge_size, 5));
  if (const auto state = request.find_value(AttributeType::state)) {
    const auto entry = conversations_.extract(Bytes(state->begin(), state->end()));
    if (!entry) return {radius::Code::access_reject};
    conversation = entry.mapped();
  }
  const auto eap_packet = conversation.handle_response(
      request.find_value(AttributeType::eap_message).value(),
      [](const std::string&) { return crypto::compute_nt_password_hash("correct").value(); });
  if (!eap_packet) return {radius::Code::access_reject};
  if (conversation.has_succeeded()) {
    radius::Packet response = radius::make_acceptance(
        request, ByteSpan(conversation.get_master_session_key()).first(32), as_byte_span(secret));
    std::ranges::copy(reply_attributes.attributes, std::back_inserter(response.attributes));
    return response;
  }
  radius::Packet response{radius::Code::access_challenge};
  response.add_bytes(AttributeType::eap_message, *eap_packet);
  response.add_bytes(AttributeType::state, request.authenticator);
  conversations_.emplace(Bytes(request.authenticator.begin(), request.authenticator.end()),
                         conversation);
  return response;
}

}  // namespace ipsecgw
