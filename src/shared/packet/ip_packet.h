// IPv4 (RFC 791), IPv6 (RFC 8200) and UDP (RFC 768) headers.
#pragma once

#include "shared/common/address.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

inline constexpr std::size_t ipv4_header_size = 20;  // Without options.
inline constexpr std::size_t ipv6_header_size = 40;  // Without extension headers.
inline constexpr std::size_t udp_header_size = 8;

inline constexpr std::size_t ipv4_total_length_offset = 2;
inline constexpr std::size_t ipv4_fragment_field_offset = 6;
inline constexpr std::uint16_t ipv4_dont_fragment_flag = 0x4000;
inline constexpr std::uint16_t ipv4_more_fragments_flag = 0x2000;
inline constexpr std::uint16_t ipv4_fragment_offset_mask = 0x1fff;
inline constexpr std::size_t fragment_offset_unit = 8;

inline constexpr std::uint8_t ip_protocol_icmp = 1;
inline constexpr std::uint8_t ip_protocol_tcp = 6;
inline constexpr std::uint8_t ip_protocol_udp = 17;
inline constexpr std::uint8_t ip_protocol_esp = 50;
inline constexpr std::uint8_t ip_protocol_icmpv6 = 58;
inline constexpr std::uint8_t ip_protocol_mobility = 135;

[[nodiscard]] constexpr std::size_t get_ip_header_size(AddressFamily family) {
  return family == AddressFamily::ipv4 ? ipv4_header_size : ipv6_header_size;
}

// Returns the size of the largest UDP payload that is not fragmented on a network with mtu.
[[nodiscard]] constexpr std::size_t get_udp_payload_capacity(AddressFamily family,
                                                             std::size_t mtu) {
  return mtu - get_ip_header_size(family) - udp_header_size;
}

// True for 0.0.0.0 and ::.
[[nodiscard]] inline bool is_unspecified(const IpAddress& address) {
  return address == address.fill_host_bits(0, false);
}

struct IpPacketInfo {
  IpAddress source;
  IpAddress destination;
  std::uint8_t protocol = 0;  // For IPv6, the first header that is not an extension header.
  bool is_fragment = false;   // True for the first fragment too.
  // False for a protocol without ports, for a fragment other than the first, and for a packet that
  // ends before its ports. RFC 4301 calls such ports OPAQUE.
  bool has_ports = false;
  // For ICMP and ICMPv6, each is type * 256 + code, and for a Mobility Header type * 256
  // (RFC 7296, section 3.13.1).
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint16_t fragment_offset = 0;  // In bytes.
  std::uint32_t fragment_id = 0;      // Meaningful only if is_fragment is set.
  std::uint32_t header_size = 0;      // With options and extension headers.
  std::uint32_t total_size = 0;       // As the header states it.
};

// Parses the packet at the start of input, which may be followed by padding. Does not verify
// checksums. The only error is malformed_ip_packet.
[[nodiscard]] Expected<IpPacketInfo, DropReason> parse_ip_packet(ByteSpan input);

struct IpHeader {
  IpAddress source;
  IpAddress destination;  // Of the same family as source.
  std::uint8_t protocol = 0;
  std::uint8_t hop_limit = 64;
  std::uint8_t ds_field = 0;  // DSCP and ECN.
};

// Writes get_ip_header_size() bytes at the start of packet, which spans the whole packet.
void write_ip_header(MutableByteSpan packet, const IpHeader& header);

// Writes the IP and UDP headers at the start of packet. packet spans the whole
// packet, and already has its payload at offset get_ip_header_size() + udp_header_size.
void write_udp_packet_headers(MutableByteSpan packet, const Endpoint& source,
                              const Endpoint& destination, bool has_udp_checksum = true,
                              std::uint8_t ds_field = 0);

}  // namespace ipsecgw
