// TCP segments (RFC 9293) in IP packets, with the MSS and timestamp (RFC 7323) options.
#pragma once

#include <optional>

#include "shared/common/address.h"

namespace ipsecgw {

// With its headers, a segment then fits the smallest IPv6 MTU.
inline constexpr std::uint16_t max_tcp_segment_size = 1200;

// Returns how far sequence is ahead of reference, modulo 2^32.
[[nodiscard]] constexpr std::int32_t get_sequence_distance(std::uint32_t sequence,
                                                           std::uint32_t reference) {
  return static_cast<std::int32_t>(sequence - reference);
}

[[nodiscard]] constexpr std::uint32_t advance_sequence(std::uint32_t sequence,
                                                       std::size_t byte_count) {
  return sequence + static_cast<std::uint32_t>(byte_count);
}

struct TcpTimestamps {
  std::uint32_t value = 0;
  std::uint32_t echo = 0;

  bool operator==(const TcpTimestamps&) const = default;
};

struct TcpSegment {
  // Returns the largest payload of a segment to the sender of this SYN.
  [[nodiscard]] std::uint16_t get_payload_limit() const;

  Endpoint source;
  Endpoint destination;
  std::uint32_t sequence = 0;
  std::optional<std::uint32_t> acknowledgement;
  bool is_syn = false;
  bool is_fin = false;
  bool is_reset = false;
  std::uint16_t window = 0;
  std::optional<std::uint16_t> mss;
  std::optional<TcpTimestamps> timestamps;
  ByteSpan payload;
};

// Verifies the TCP checksum, and refuses a fragment. The payload aliases packet.
[[nodiscard]] Expected<TcpSegment> parse_tcp_packet(ByteSpan packet);

// The hop limit is 255, which a device with TTL security (RFC 5082) requires.
[[nodiscard]] Bytes build_tcp_packet(const TcpSegment& segment);

}  // namespace ipsecgw
