#pragma once

#include <algorithm>
#include <cstdint>

namespace ipsecgw {

inline constexpr std::uint64_t small_commitment_bits_per_packet = 500 * 8;

// Returns the packet rate of a commitment that states none: 500-byte packets for the first
// 100 Mbit/s, and packets of the default mtu for the rest, because bulk transfers fill a large
// tunnel.
[[nodiscard]] constexpr std::uint64_t get_default_packet_rate(std::uint64_t bits_per_second) {
  const auto count_packets = [](std::uint64_t bit_count, std::uint64_t bits_per_packet) {
    return bit_count == 0 ? 0 : (bit_count - 1) / bits_per_packet + 1;
  };
  const std::uint64_t small_part = std::min<std::uint64_t>(bits_per_second, 100'000'000);
  return count_packets(small_part, small_commitment_bits_per_packet) +
         count_packets(bits_per_second - small_part, std::uint64_t{1400} * 8);
}

}  // namespace ipsecgw
