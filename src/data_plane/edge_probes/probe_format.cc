#include "data_plane/edge_probes/probe_format.h"

#include "shared/packet/icmp_echo.h"

namespace ipsecgw {
namespace {

// The same for all members, so that routers send their replies to the same front end. The members'
// probes of one responder then differ only in their way out.
constexpr std::uint16_t echo_identifier = 0x6967;

}  // namespace

Bytes make_probe_payload(const ProbeId& id) {
  Bytes payload(edge_probe_size);
  write_big_endian(payload.data(), edge_probe_marker);
  write_big_endian(&payload[8], id.path_id);
  write_big_endian(&payload[16], id.sequence_number);
  return payload;
}

Bytes build_probe_packet(const Endpoint& source, const Endpoint& responder, const ProbeId& id) {
  Bytes packet = make_probe_payload(id);
  if (responder.port == icmp_responder_port) {
    return build_echo_request(
        source.address, responder.address,
        {echo_identifier, static_cast<std::uint16_t>(id.sequence_number), packet});
  }
  packet.insert(packet.begin(), get_ip_header_size(source.address.get_family()) + udp_header_size,
                0);
  write_udp_packet_headers(packet, source, responder);
  return packet;
}

Bytes build_reply_packet(const Endpoint& source, const Endpoint& responder, const ProbeId& id) {
  // NOLINTNEXTLINE(readability-suspicious-call-argument): a UDP reply reverses the endpoints.
  if (responder.port != icmp_responder_port) return build_probe_packet(responder, source, id);
  const Bytes probe = build_probe_packet(source, responder, id);
  return build_echo_reply(probe, parse_ip_packet(probe).value());
}

}  // namespace ipsecgw
