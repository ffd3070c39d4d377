// Any frame: a plain packet is within the frame, and agrees with the general parser.
#include "data_plane/dpdk/frame_parser.h"
#include "data_plane/dpdk/testing/memory_ports.h"
#include "fuzz/fuzz_target.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw::fuzz {

std::vector<Bytes> make_seeds() {
  std::vector<Bytes> seeds;
  for (const char* text : {"192.0.2.1:4500", "[2001:db8::1]:4500"}) {
    const Endpoint endpoint = make_endpoint(text);
    seeds.push_back(make_udp_frame(endpoint, endpoint, make_payload(16)));
    seeds.push_back(make_port_frame(
        make_ip_packet({endpoint.address, endpoint.address, ip_protocol_esp}, make_payload(16))));
  }
  return seeds;
}

void run_input(ByteSpan input) {
  if (input.size() > UINT16_MAX) return;
  Bytes frame(input.begin(), input.end());
  const bool is_neighbor_message = is_neighbor_discovery(frame);
  std::ignore = has_ip_destination(frame, make_address("2001:db8::1"));
  PlainPacket packet;
  if (!parse_plain_packet(frame, MemoryPorts::port_mac, packet)) return;
  std::ignore = has_valid_checksum(packet);
  const auto info = parse_ip_packet(ByteSpan(frame).subspan(frame_ip_offset));
  IPSECGW_CHECK(
      info && !info->is_fragment && info->total_size == packet.ip_size && !is_neighbor_message,
      "ip_size={} is not that of a whole packet", packet.ip_size);
  IPSECGW_CHECK(packet.get_source() == (Endpoint{info->source, info->source_port}) &&
                    packet.destination_port == info->destination_port &&
                    packet.has_destination(info->destination) &&
                    has_ip_destination(frame, info->destination),
                "source={} differs from the general parser's", packet.get_source().to_string());
}

}  // namespace ipsecgw::fuzz
