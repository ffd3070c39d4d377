// TCP segments to an established BGP session, between timeouts and takeovers.
#include "control_plane/bgp/testing/session_rig.h"
#include "fuzz/fuzz_target.h"
#include "shared/packet/checksum.h"
#include "shared/packet/tcp_header.h"

namespace ipsecgw::fuzz {
namespace {

// A step's payload is a TCP segment. Its ports and checksum are replaced, and its sequence and
// acknowledgement numbers are relative to the record.
Bytes complete_packet(const Step& step, const proto::BgpConnection& connection) {
  const Endpoint peer = to_endpoint(connection.peer());
  const IpAddress gateway = to_ip_address(connection.local_address());
  Bytes packet(ipv4_header_size);
  packet.insert(packet.end(), step.payload.begin(), step.payload.end());
  write_ip_header(packet, {peer.address, gateway, ip_protocol_tcp});
  const MutableByteSpan segment = MutableByteSpan(packet).subspan(ipv4_header_size);
  if (segment.size() < min_tcp_header_size) return packet;
  const auto add_base = [&](std::size_t offset, std::uint32_t base) {
    write_big_endian(&segment[offset], read_big_endian<std::uint32_t>(&segment[offset]) + base);
  };
  write_big_endian(segment.data(), static_cast<std::uint16_t>(peer.port + step.selector / 128));
  write_big_endian(&segment[2], bgp_tcp_port);
  add_base(4, connection.receive_sequence());
  add_base(8, advance_sequence(connection.send_sequence(), connection.output().size()));
  write_checksum(segment, tcp_checksum_offset,
                 sum_pseudo_header(peer.address, gateway, ip_protocol_tcp, segment.size()));
  return packet;
}

Step make_segment_step(std::uint8_t selector, TcpSegment segment) {
  segment.window = 1000;
  segment.timestamps = {1, 2};
  const Bytes packet = build_tcp_packet(segment);
  return {selector, {packet.begin() + ipv4_header_size, packet.end()}};
}

}  // namespace

std::vector<Bytes> make_seeds() {
  const ByteSpan keepalive = bgp_keepalive;
  const Bytes update = bgp::encode_end_of_rib(AddressFamily::ipv4);
  return {encode_steps(
              {make_segment_step(1, {.acknowledgement = 0, .payload = keepalive}),
               make_segment_step(64, {.sequence = 19, .acknowledgement = 19, .payload = keepalive}),
               make_segment_step(0, {.sequence = 61, .acknowledgement = 38, .payload = update}),
               make_segment_step(3, {.sequence = 38, .acknowledgement = 38, .payload = update}),
               make_segment_step(3, {.acknowledgement = 0, .is_fin = true})}),
          encode_steps({make_segment_step(129, {.is_syn = true, .mss = 1400}),
                        make_segment_step(2, {.is_reset = true})})};
}

// A selector has the steps to run in its low bits, 64 for a takeover and 128 for another port.
void run_input(ByteSpan input) {
  static_cast<void>(parse_tcp_packet(input));
  bgp::SessionRig rig;
  rig.run_for(20 * bgp::SessionRig::step_interval);
  IPSECGW_CHECK(rig.device.is_converged(), "the session is not established");
  rig.loss_percent = 100;
  for (const Step& step : decode_steps(input)) {
    rig.send_to_gateway(complete_packet(step, rig.record.connection()));
    rig.run_for(step.selector % 64 * bgp::SessionRig::step_interval);
    if ((step.selector & 64U) != 0) rig.replace_controllers();
  }
  for (const Bytes& packet : rig.sent_packets) {
    IPSECGW_CHECK(parse_tcp_packet(packet) && packet.size() <= 1280,
                  "an invalid packet of {} bytes", packet.size());
  }
}

}  // namespace ipsecgw::fuzz
