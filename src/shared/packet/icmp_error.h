// ICMP (RFC 792, RFC 1191) and ICMPv6 (RFC 4443) error messages.
#pragma once

#include <optional>

#include "shared/packet/ip_packet.h"

namespace ipsecgw {

inline constexpr std::size_t icmp_header_size = 8;

// Every host accepts a packet of this size, and no ICMP error exceeds it.
inline constexpr std::size_t min_ipv4_mtu = 576;
inline constexpr std::size_t min_ipv6_mtu = 1280;

[[nodiscard]] constexpr std::size_t get_min_mtu(AddressFamily family) {
  return family == AddressFamily::ipv4 ? min_ipv4_mtu : min_ipv6_mtu;
}

enum class IcmpErrorKind : std::uint8_t { too_big, hop_limit_exceeded };

struct IcmpError {
  IcmpErrorKind kind = IcmpErrorKind::too_big;
  std::size_t mtu = 0;  // Only for too_big.
};

// Returns type * 256 + code.
[[nodiscard]] std::uint16_t get_icmp_type_and_code(IcmpErrorKind kind, AddressFamily family);

using IcmpErrorBuffer = std::array<std::uint8_t, min_ipv6_mtu>;

// Writes the IP packet that reports error to the sender of packet, and returns it. Its source is
// packet's destination. The result is empty if no error may be sent: about another error, a
// fragment other than the first, or a packet that is not between two unicast addresses.
[[nodiscard]] MutableByteSpan write_icmp_error(const IcmpError& error, ByteSpan packet,
                                               const IpPacketInfo& info, IcmpErrorBuffer& buffer);

// If packet is an ICMP error to the sender of the packet that it quotes, returns the quoted header
// with its addresses and ports reversed. That selects the SA of an error whose own header matches
// none (RFC 4301, section 6.2).
[[nodiscard]] std::optional<IpPacketInfo> parse_reversed_quote(ByteSpan packet,
                                                               const IpPacketInfo& info);

// Changes the source address of an ICMP error in packet and in info, and updates the checksums.
void set_icmp_source(MutableByteSpan packet, IpPacketInfo& info, const IpAddress& source);

}  // namespace ipsecgw
