#include "control_plane/radius/service_channel.h"

#include <absl/algorithm/container.h>

#include "control_plane/radius/packet.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::radius {
namespace {

// It passes any tunnel or overlay that can carry IPv6.
constexpr std::size_t service_mtu = 1'280;

}  // namespace

ServiceChannel::ServiceChannel(ControllerContext& context) : context_(context) {
  subscriptions_ = {context.state.endpoints.watch_entries(
                        [this](Vni vni, const auto* /*previous*/, const auto* current) {
                          if (current != nullptr && !current->record.radius_servers().empty())
                            last_endpoints_[vni] = current->record;
                        }),
                    context.state.networks.add_listener(
                        [this](Vni vni, const auto* /*previous*/, const auto* current) {
                          if (current == nullptr || current->record.service_address().empty())
                            last_endpoints_.erase(vni);
                        })};
}

const proto::RemoteEndpointRecord* ServiceChannel::find_accounting_endpoint(Vni vni) const {
  const proto::RemoteEndpointRecord* endpoint = context_.state.endpoints.find_record(vni);
  if (endpoint != nullptr && !endpoint->radius_servers().empty()) return endpoint;
  const proto::NetworkRecord* network = context_.state.networks.find_record(vni);
  const auto last = last_endpoints_.find(vni);
  if (network == nullptr || last == last_endpoints_.end() ||
      network->tenant() != last->second.tenant() ||
      network->service_address() != last->second.service_address()) {
    return nullptr;
  }
  return &last->second;
}

void ServiceChannel::send_datagram(const proto::RemoteEndpointRecord& endpoint,
                                   std::uint16_t source_port, const Endpoint& destination,
                                   Bytes payload, std::uint64_t frontend_selector) {
  const proto::NetworkRecord* network = context_.state.networks.find_record(endpoint.vni());
  if (network == nullptr) return;
  const std::vector<IncarnationId> frontends =
      context_.state.list_group_frontends(network->frontend_group());
  if (frontends.empty()) return;
  const UdpDatagram datagram{
      {to_ip_address(endpoint.service_address()), source_port}, destination, std::move(payload)};
  proto::ControlMessage message;
  for (const Bytes& bytes : encode_ip_packets(
           datagram, context_.random.generate_integer<std::uint16_t>(), service_mtu)) {
    proto::HostPacket& packet = *message.mutable_host_packets()->add_packets();
    packet.set_vni(network->vni());
    packet.set_network_uid(network->uid());
    packet.set_ip_packet(copy_to_string(bytes));
  }
  context_.transport.send_message(frontends[frontend_selector % frontends.size()],
                                  std::move(message));
}

std::optional<ServiceChannel::Input> ServiceChannel::read_packet(const proto::HostPacket& packet) {
  const proto::NetworkRecord* network = context_.state.networks.find_record(packet.vni());
  const proto::RemoteEndpointRecord* endpoint = find_accounting_endpoint(packet.vni());
  if (network == nullptr || endpoint == nullptr || network->uid() != packet.network_uid()) {
    return std::nullopt;
  }
  std::optional<UdpDatagram> datagram = reassembler_.add_packet(
      packet.vni(), as_byte_span(packet.ip_packet()), context_.loop.get_time());
  if (!reassembler_.is_empty() && !expiry_timer_.is_pending()) {
    expiry_timer_.start_periodic(UdpReassembler::entry_lifetime, [this] {
      reassembler_.remove_expired_entries(context_.loop.get_time());
      if (reassembler_.is_empty()) expiry_timer_.cancel();
    });
  }
  if (!datagram || to_proto(datagram->destination.address) != endpoint->service_address() ||
      absl::c_none_of(endpoint->radius_servers(), [&](const proto::Endpoint& server) {
        return to_ip_address(server.address()) == datagram->source.address;
      })) {
    return std::nullopt;
  }
  // A server that was removed may only acknowledge accounting.
  if (endpoint != context_.state.endpoints.find_record(packet.vni()) &&
      (datagram->payload.empty() || Code{datagram->payload[0]} != Code::accounting_response)) {
    return std::nullopt;
  }
  return Input{*endpoint, std::move(*datagram)};
}

}  // namespace ipsecgw::radius
