// The TCP header (RFC 9293).
#pragma once

#include "shared/packet/ip_packet.h"

namespace ipsecgw {

inline constexpr std::size_t min_tcp_header_size = 20;
inline constexpr std::size_t tcp_flags_offset = 13;
inline constexpr std::uint8_t tcp_syn_flag = 0x02;
inline constexpr std::uint8_t tcp_end_of_options = 0;
inline constexpr std::uint8_t tcp_no_operation_option = 1;
inline constexpr std::uint8_t tcp_mss_option = 2;
inline constexpr std::size_t tcp_mss_option_size = 4;

// segment has at least min_tcp_header_size bytes. The result is not validated.
[[nodiscard]] inline std::size_t get_tcp_header_size(ByteSpan segment) {
  constexpr std::size_t header_length_offset = 12;
  return (segment[header_length_offset] >> 4U) * sizeof(std::uint32_t);
}

// In each function, packet spans exactly the IP packet that info describes.

[[nodiscard]] inline bool is_tcp_syn(ByteSpan packet, const IpPacketInfo& info) {
  return info.protocol == ip_protocol_tcp && info.fragment_offset == 0 &&
         packet.size() >= info.header_size + min_tcp_header_size &&
         (packet[info.header_size + tcp_flags_offset] & tcp_syn_flag) != 0;
}

// Requires is_tcp_syn(). Lowers the MSS option, so that the other end's packets fit mtu.
void clamp_tcp_mss(MutableByteSpan packet, const IpPacketInfo& info, std::size_t mtu);

}  // namespace ipsecgw
