// The fields of an IP header that a tunnel endpoint reads or changes. Each packet has passed
// parse_ip_packet(). Checksums are updated incrementally, so a wrong one stays wrong.
#pragma once

#include "shared/packet/checksum.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {

// The low bits of the DS field (RFC 3168). The others are the DSCP.
inline constexpr std::uint8_t ecn_mask = 0x03;
inline constexpr std::uint8_t ecn_not_ect = 0;
inline constexpr std::uint8_t ecn_ect_0 = 2;
inline constexpr std::uint8_t ecn_ce = 3;

[[nodiscard]] constexpr bool has_dscp(std::uint8_t ds_field) { return ds_field > ecn_mask; }
// Expedited forwarding (RFC 3246), as voice uses it.
inline constexpr std::uint8_t ds_field_expedited = 46U << 2U;
[[nodiscard]] constexpr bool is_expedited_forwarding(std::uint8_t ds_field) {
  return (ds_field | ecn_mask) == (ds_field_expedited | ecn_mask);
}

inline constexpr std::size_t ipv4_ttl_offset = 8;
inline constexpr std::size_t ipv6_hop_limit_offset = 7;

[[nodiscard]] inline bool is_ipv4_packet(ByteSpan packet) { return packet[0] >> 4U == 4; }

[[nodiscard]] inline std::uint8_t get_ds_field(ByteSpan packet) {
  if (is_ipv4_packet(packet)) return packet[1];
  return static_cast<std::uint8_t>(read_big_endian<std::uint16_t>(packet.data()) >> 4U);
}

[[nodiscard]] inline std::uint8_t get_hop_limit(ByteSpan packet) {
  return packet[is_ipv4_packet(packet) ? ipv4_ttl_offset : ipv6_hop_limit_offset];
}

[[nodiscard]] inline bool can_decrement_hop_limit(ByteSpan packet) {
  return get_hop_limit(packet) > 1;
}

// Accounts in the checksum at field for the change of one 16-bit word (RFC 1624, equation 3).
inline void update_checksum(std::uint8_t* field, std::uint16_t old_word, std::uint16_t new_word) {
  std::uint32_t sum =
      (read_big_endian<std::uint16_t>(field) ^ 0xffffU) + (old_word ^ 0xffffU) + new_word;
  sum = (sum & 0xffffU) + (sum >> 16U);
  write_big_endian(field, static_cast<std::uint16_t>(~(sum + (sum >> 16U))));
}

// Requires get_hop_limit(packet) > 0.
inline void decrement_hop_limit(MutableByteSpan packet) {
  if (is_ipv4_packet(packet)) {
    --packet[ipv4_ttl_offset];
    update_checksum(&packet[ipv4_checksum_offset], /*old_word=*/0x0100, /*new_word=*/0);
  } else {
    --packet[ipv6_hop_limit_offset];
  }
}

[[nodiscard]] constexpr bool can_change_inner_ecn(unsigned outer_ecn) {
  return outer_ecn != ecn_not_ect && outer_ecn != ecn_ect_0;
}

// Merges the ECN of a removed outer header into packet (RFC 6040, section 4.2).
[[nodiscard]] inline Expected<void, DropReason> decapsulate_ecn(MutableByteSpan packet,
                                                                std::uint8_t outer_ds_field) {
  const unsigned outer_ecn = outer_ds_field & ecn_mask;
  if (!can_change_inner_ecn(outer_ecn)) [[likely]]
    return {};
  const unsigned inner_ecn = get_ds_field(packet) & ecn_mask;
  if (inner_ecn == ecn_not_ect && outer_ecn == ecn_ce) {
    return make_unexpected(DropReason::congestion_without_ecn);
  }
  if (inner_ecn == ecn_not_ect || inner_ecn == ecn_ce) return {};
  const unsigned shift = is_ipv4_packet(packet) ? 0 : 4;
  const auto old_word = read_big_endian<std::uint16_t>(packet.data());
  const auto new_word = static_cast<std::uint16_t>(old_word ^ ((inner_ecn ^ outer_ecn) << shift));
  write_big_endian(packet.data(), new_word);
  if (is_ipv4_packet(packet)) update_checksum(&packet[ipv4_checksum_offset], old_word, new_word);
  return {};
}

}  // namespace ipsecgw
