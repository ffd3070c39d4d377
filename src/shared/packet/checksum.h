// The Internet checksum (RFC 1071). A checksum field holds the complement of a sum.
#pragma once

#include <bit>

#include "shared/common/address.h"

namespace ipsecgw {

// Returns the ones' complement sum of the four 16-bit words of sum. It has no branch.
[[nodiscard]] constexpr std::uint16_t fold_carries(std::uint64_t sum) {
  const auto half = static_cast<std::uint32_t>((sum + std::rotl(sum, 32)) >> 32U);
  return static_cast<std::uint16_t>((half + std::rotl(half, 16)) >> 16U);
}

// Returns the ones' complement sum of initial_sum and the big-endian 16-bit words of bytes.
[[nodiscard]] std::uint16_t sum_words(ByteSpan bytes, std::uint64_t initial_sum = 0);

// Returns the sum of the pseudo-header of a TCP, UDP or ICMPv6 message of message_size bytes.
[[nodiscard]] std::uint16_t sum_pseudo_header(const IpAddress& source, const IpAddress& destination,
                                              std::uint8_t protocol, std::size_t message_size);

// Sets the checksum field at field_offset so that message and initial_sum add up to 0xffff.
void write_checksum(MutableByteSpan message, std::size_t field_offset,
                    std::uint16_t initial_sum = 0);

// As write_checksum() for a UDP datagram, in which a zero field would mean no checksum.
void write_udp_checksum(MutableByteSpan datagram, std::uint16_t pseudo_header_sum);

inline constexpr std::size_t ipv4_checksum_offset = 10;
inline constexpr std::size_t udp_checksum_offset = 6;
inline constexpr std::size_t tcp_checksum_offset = 16;
inline constexpr std::size_t icmp_checksum_offset = 2;

}  // namespace ipsecgw
