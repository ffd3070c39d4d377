#include "data_plane/node/packet_path/packet_accounting.h"

namespace ipsecgw {
namespace {

// Returns whether an inbound packet that is dropped for reason could be sent without the keys.
bool is_unauthenticated(DropReason reason) {
  return reason == DropReason::authentication_failed || reason == DropReason::replayed ||
         reason == DropReason::unknown_spi || reason == DropReason::malformed_esp;
}

// Returns whether an inbound packet that is dropped for reason has proved to be the peer's.
bool is_authenticated(DropReason reason) {
  return reason == DropReason::selector_mismatch || reason == DropReason::no_route ||
         reason == DropReason::dummy_packet || reason == DropReason::malformed_ip_packet ||
         reason == DropReason::above_tunnel_mtu || reason == DropReason::hop_limit_exceeded ||
         reason == DropReason::congestion_without_ecn;
}

}  // namespace

void PacketAccounting::charge_result(HostedTunnel& tunnel, const Packet& packet,
                                     const PacketResult& result) {
  if (!result) [[unlikely]] {
    context_.count_drop(tunnel, result.error());
    if (is_unauthenticated(result.error())) {
      return enforcer_.charge_failure(tunnel.meters, get_esp_class(tunnel, packet),
                                      packet.bytes.size());
    }
    // A flood that the tunnel's own ends cause is charged although it is not delivered. ESP that
    // was dropped before its decryption is not known to be theirs.
    if (packet.is_esp && !is_authenticated(result.error())) return;
  }
  const std::size_t size = result.value_or(packet.bytes.size());
  if (size != 0) charge_packet(tunnel, packet, size);
}

proto::TrafficClass PacketAccounting::get_esp_class(const HostedTunnel& tunnel,
                                                    const Packet& packet) {
  return packet.source.address == tunnel.sas.get_peer_address()
             ? proto::TRAFFIC_CLASS_FROM_PEER
             : proto::TRAFFIC_CLASS_FROM_OTHER_ADDRESS;
}

void PacketAccounting::set_packet_path(HostedTunnel& tunnel, const Packet& packet) {
  // Only its decryption shows whether ESP is a transit packet.
  const bool may_use_egress =
      context_.output.is_relay() || (packet.is_esp && tunnel.settings.allows_transit);
  const auto egress = may_use_egress ? tunnel.egress.select_frontend() : std::nullopt;
  enforcer_.set_packet_path(tunnel.meters.classes[get_class(tunnel, packet)],
                            packet.is_steered ? FrontendId{} : packet.ingress,
                            egress.value_or(FrontendId{}));
}

}  // namespace ipsecgw
