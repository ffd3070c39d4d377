#include "shared/packet/frame_template.h"

#include <netinet/ip6.h>

#include "shared/packet/datagram.h"
#include "shared/packet/ip_forwarding.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {

FrameTemplate::FrameTemplate(const EdgeHeader& header, const FrameRoute& route)
    : interface_index_(route.interface_index),
      source_port_(header.source.port),
      packet_id_(route.packet_id) {
  const IpAddress& source = header.source.address;
  const IpAddress& destination = header.destination.address;
  const bool is_udp = source_port_ != raw_esp_port;
  const std::size_t ip_header_size = get_ip_header_size(source.get_family());
  const std::size_t overhead = ip_header_size + (is_udp ? udp_header_size : 0);
  const std::size_t mtu = header.limit_mtu(route.link_mtu, route.route_mtu);
  max_payload_size_ = static_cast<std::uint16_t>(mtu - std::min(mtu, overhead));
  size_ = static_cast<std::uint8_t>(ethernet_header_size + overhead);

  write_ethernet_header(bytes_.data(), route.destination_mac, route.source_mac,
                        get_ether_type(source.get_family()));
  const MutableByteSpan packet = MutableByteSpan(bytes_).subspan(ethernet_header_size, overhead);
  write_ip_header(packet, {source, destination, is_udp ? ip_protocol_udp : ip_protocol_esp});
  if (is_udp) write_big_endian(&packet[ip_header_size + 2], header.destination.port);
  pseudo_header_sum_ = sum_pseudo_header(source, destination, ip_protocol_udp, 0);
  if (source.is_ipv4()) {
    ipv4_sum_ = sum_words(packet.subspan(offsetof(iphdr, saddr), 2 * IpAddress::ipv4_size),
                          read_big_endian<std::uint16_t>(packet.data()) +
                              read_big_endian<std::uint16_t>(&packet[ipv4_ttl_offset]));
  }
}

void FrameTemplate::write_other_headers(MutableByteSpan payload, Fields fields) const {
  std::memcpy(payload.data() - size_, bytes_.data(), size_);
  const std::size_t overhead = size_ - ethernet_header_size;
  const MutableByteSpan packet(payload.data() - overhead, overhead + payload.size());
  const bool is_ipv4 = is_ipv4_packet(ByteSpan(bytes_).subspan(ethernet_header_size));
  if (!is_ipv4) {
    write_big_endian(packet.data(), static_cast<std::uint16_t>(0x6000U | fields.ds_field << 4U));
    write_big_endian(&packet[offsetof(ip6_hdr, ip6_plen)],
                     static_cast<std::uint16_t>(packet.size() - ipv6_header_size));
  } else {
    write_ipv4_fields(packet.data(), packet.size(), fields);
  }
  if (source_port_ == raw_esp_port) return;
  const MutableByteSpan message = packet.last(udp_header_size + payload.size());
  write_udp_fields(message.data(), message.size(), fields);
  write_udp_checksum(message, fold_carries(pseudo_header_sum_ + message.size()));
}

}  // namespace ipsecgw
