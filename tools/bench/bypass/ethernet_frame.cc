#include "bench/bypass/ethernet_frame.h"

#include "bench/frame_transport.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw::bench {
namespace {

constexpr std::size_t ether_type_offset = 12;
constexpr std::size_t ip_protocol_offset = frame_ip_offset + 9;

bool is_ipv4_frame(ByteSpan frame) {
  return frame.size() >= frame_payload_offset &&
         EtherType{read_big_endian<std::uint16_t>(&frame[ether_type_offset])} == EtherType::ipv4;
}

}  // namespace

void write_ethernet_header(MutableByteSpan frame, const LinkAddresses& addresses) {
  const auto end = std::ranges::copy(addresses.gateway_mac.bytes, frame.begin()).out;
  std::ranges::copy(addresses.router_mac.bytes, end);
  write_big_endian(&frame[ether_type_offset], static_cast<std::uint16_t>(EtherType::ipv4));
}

void write_udp_frame_headers(MutableByteSpan frame, const LinkAddresses& addresses,
                             const Endpoint& source, const Endpoint& destination) {
  write_ethernet_header(frame, addresses);
  write_udp_packet_headers(frame.subspan(frame_ip_offset), source, destination,
                           /*has_udp_checksum=*/false);
}

std::optional<IpPacketInfo> parse_frame(ByteSpan frame, const LinkAddresses& addresses) {
  if (!is_ipv4_frame(frame) || read_mac_address(frame.data()) != addresses.router_mac) return {};
  const auto info = parse_ip_packet(frame.subspan(frame_ip_offset));
  if (!info || info->is_fragment || info->header_size != ipv4_header_size ||
      info->total_size < ipv4_header_size + udp_header_size) {
    return {};
  }
  return *info;
}

bool is_esp_frame(ByteSpan frame) {
  if (!is_ipv4_frame(frame) || frame.size() < frame_payload_offset + sizeof(Spi)) return false;
  if (frame[ip_protocol_offset] == ip_protocol_esp) return true;
  return frame[ip_protocol_offset] == ip_protocol_udp &&
         read_big_endian<std::uint16_t>(&frame[frame_udp_offset]) == nat_t_port &&
         read_big_endian<Spi>(&frame[frame_payload_offset]) != 0;
}

}  // namespace ipsecgw::bench
