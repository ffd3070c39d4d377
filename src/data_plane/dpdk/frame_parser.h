// Tells the frames that a packet thread handles from those that the kernel must.
#pragma once

#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include "shared/packet/checksum.h"
#include "shared/packet/datagram.h"
#include "shared/packet/frame_template.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {

inline constexpr std::size_t frame_ip_offset = FrameTemplate::ethernet_header_size;
inline constexpr std::size_t max_link_headers_size = frame_ip_offset + 4;  // With a VLAN tag.

// A whole UDP datagram or ESP packet in an untagged frame, without options or extension headers.
struct PlainPacket {
  [[nodiscard]] const std::uint8_t* get_source_bytes() const {
    return ip + (is_ipv4 ? offsetof(iphdr, saddr) : offsetof(ip6_hdr, ip6_src));
  }
  [[nodiscard]] const std::uint8_t* get_destination_bytes() const {
    return ip + (is_ipv4 ? offsetof(iphdr, daddr) : offsetof(ip6_hdr, ip6_dst));
  }
  [[nodiscard]] bool has_destination(const IpAddress& address) const {
    const std::uint8_t* expected = address.get_bytes().data();
    if (is_ipv4 != address.is_ipv4()) return false;
    return is_ipv4 ? std::memcmp(get_destination_bytes(), expected, IpAddress::ipv4_size) == 0
                   : std::memcmp(get_destination_bytes(), expected, IpAddress::ipv6_size) == 0;
  }
  void read_source(Endpoint& source) const {
    // An assignment would copy a temporary object right after writing it, which stalls the CPU.
    if (is_ipv4) {
      new (&source.address) IpAddress(IpAddress::read_ipv4(get_source_bytes()));
    } else {
      new (&source.address) IpAddress(IpAddress::read_ipv6(get_source_bytes()));
    }
    source.port = source_port;
  }
  [[nodiscard]] Endpoint get_source() const {
    Endpoint source;
    read_source(source);
    return source;
  }
  [[nodiscard]] MutableByteSpan get_payload() const {
    return {ip + payload_offset, std::size_t{ip_size} - payload_offset};
  }

  std::uint8_t* ip = nullptr;
  std::uint16_t ip_size = 0;  // Without the frame's padding.
  // Both are raw_esp_port for ESP, and neither is for UDP.
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint8_t payload_offset = 0;
  bool is_ipv4 = false;
};

// Returns false unless frame has a PlainPacket for mac_address. Verifies no UDP checksum.
[[nodiscard, gnu::always_inline]] inline bool parse_plain_packet(MutableByteSpan frame,
                                                                 const MacAddress& mac_address,
                                                                 PlainPacket& packet) {
  if (frame.size() < frame_ip_offset + ipv4_header_size + udp_header_size ||
      std::memcmp(frame.data(), mac_address.bytes.data(), sizeof(MacAddress)) != 0) {
    return false;
  }
  std::uint8_t* ip = &frame[frame_ip_offset];
  const auto type = EtherType{read_big_endian<std::uint16_t>(ip - sizeof(EtherType))};
  std::size_t size = 0;
  std::size_t offset = 0;
  std::uint8_t protocol = 0;
  if (type == EtherType::ipv4) {
    constexpr std::uint16_t fragment_mask = ipv4_more_fragments_flag | ipv4_fragment_offset_mask;
    std::array<std::uint32_t, ipv4_header_size / sizeof(std::uint32_t)> words;
    std::memcpy(words.data(), ip, ipv4_header_size);
    if (ip[0] != 0x45 ||
        (read_big_endian<std::uint16_t>(ip + ipv4_fragment_field_offset) & fragment_mask) != 0 ||
        fold_carries(std::uint64_t{words[0]} + words[1] + words[2] + words[3] + words[4]) !=
            0xffff) {
      return false;
    }
    size = read_big_endian<std::uint16_t>(ip + ipv4_total_length_offset);
    offset = ipv4_header_size;
    protocol = ip[offsetof(iphdr, protocol)];
  } else if (type == EtherType::ipv6 && ip[0] >> 4U == 6) {
    size = ipv6_header_size + read_big_endian<std::uint16_t>(ip + offsetof(ip6_hdr, ip6_plen));
    offset = ipv6_header_size;
    protocol = ip[offsetof(ip6_hdr, ip6_nxt)];
  } else {
    return false;
  }
  // An ESP header is as long as a UDP header.
  if (size < offset + udp_header_size || frame_ip_offset + size > frame.size()) return false;
  packet.ip = ip;
  packet.ip_size = static_cast<std::uint16_t>(size);
  packet.is_ipv4 = type == EtherType::ipv4;
  if (protocol != ip_protocol_udp) {
    packet.source_port = packet.destination_port = raw_esp_port;
    packet.payload_offset = static_cast<std::uint8_t>(offset);
    return protocol == ip_protocol_esp;
  }
  packet.source_port = read_big_endian<std::uint16_t>(ip + offset);
  packet.destination_port = read_big_endian<std::uint16_t>(ip + offset + 2);
  packet.payload_offset = static_cast<std::uint8_t>(offset + udp_header_size);
  return packet.source_port != raw_esp_port && packet.destination_port != raw_esp_port &&
         read_big_endian<std::uint16_t>(ip + offset + 4) == size - offset;
}

// True for raw ESP, and for a datagram without a checksum.
[[nodiscard]] bool has_valid_checksum(const PlainPacket& packet);

// True for ARP, and for the messages of RFC 4861, which only a host on the link can send.
[[nodiscard]] bool is_neighbor_discovery(ByteSpan frame);

// True for any IP packet to address, also a fragment.
[[nodiscard]] bool has_ip_destination(ByteSpan frame, const IpAddress& address);

}  // namespace ipsecgw
