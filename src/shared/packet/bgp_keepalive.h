// What controllers and nodes both need to echo a BGP KEEPALIVE. See journal/bgp-tcp.md.
#pragma once

#include <algorithm>
#include <array>

#include "shared/common/bytes.h"

namespace ipsecgw {

inline constexpr std::uint16_t bgp_tcp_port = 179;
inline constexpr std::uint16_t bgp_window_size = 16'384;

// The marker, the length and the type (RFC 4271, section 4.4).
inline constexpr std::array<std::uint8_t, 19> bgp_keepalive{
    0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff,
    0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0,    19,   4};

// Keeps the distance of the streams from their record far below the wraparound of sequence numbers.
inline constexpr std::uint32_t max_bgp_echo_byte_count = 1U << 24U;

// Counts at most 3 messages. A retransmission has no more, because the hold timer expires first.
[[nodiscard]] inline std::size_t count_leading_keepalive_bytes(ByteSpan stream) {
  constexpr std::size_t size = bgp_keepalive.size();
  std::size_t count = 0;
  while (count + size <= std::min(stream.size(), 3 * size) &&
         std::ranges::equal(stream.subspan(count, size), bgp_keepalive)) {
    count += size;
  }
  return count;
}

}  // namespace ipsecgw
