#include "data_plane/dpdk/frame_parser.h"

namespace ipsecgw {
namespace {

bool has_ether_type(ByteSpan frame, EtherType type, std::size_t min_payload_size) {
  return frame.size() >= frame_ip_offset + min_payload_size &&
         EtherType{read_big_endian<std::uint16_t>(&frame[frame_ip_offset - sizeof(type)])} == type;
}

}  // namespace

bool has_valid_checksum(const PlainPacket& packet) {
  if (packet.source_port == raw_esp_port) return true;
  const ByteSpan message =
      ByteSpan(packet.ip, packet.ip_size).subspan(packet.payload_offset - udp_header_size);
  if (read_big_endian<std::uint16_t>(&message[udp_checksum_offset]) == 0) return true;
  // The destination address follows the source address.
  const ByteSpan addresses(packet.get_source_bytes(),
                           2 * (packet.get_destination_bytes() - packet.get_source_bytes()));
  return sum_words(message, sum_words(addresses, ip_protocol_udp + message.size())) == 0xffff;
}

bool is_neighbor_discovery(ByteSpan frame) {
  if (has_ether_type(frame, EtherType::arp, 0)) return true;
  if (!has_ether_type(frame, EtherType::ipv6, ipv6_header_size + 1)) return false;
  const ByteSpan packet = frame.subspan(frame_ip_offset);
  return packet[offsetof(ip6_hdr, ip6_nxt)] == ip_protocol_icmpv6 &&
         packet[offsetof(ip6_hdr, ip6_hlim)] == UINT8_MAX &&
         packet[ipv6_header_size] >= ND_ROUTER_SOLICIT && packet[ipv6_header_size] <= ND_REDIRECT;
}

bool has_ip_destination(ByteSpan frame, const IpAddress& address) {
  const AddressFamily family = address.get_family();
  const std::size_t offset =
      address.is_ipv4() ? offsetof(iphdr, daddr) : offsetof(ip6_hdr, ip6_dst);
  return has_ether_type(frame, get_ether_type(family), get_ip_header_size(family)) &&
         std::ranges::equal(frame.subspan(frame_ip_offset + offset, address.get_bytes().size()),
                            address.get_bytes());
}

}  // namespace ipsecgw
