// The cleartext fields of an ESP packet (RFC 4303, section 2).
#pragma once

#include <optional>

#include "shared/common/bytes.h"
#include "shared/common/error.h"
#include "shared/common/identifiers.h"

namespace ipsecgw::esp {

// With ESN, only the low 32 bits travel in the packet. The first packet of an SA has number 1.
using SequenceNumber = std::uint64_t;

struct Header {
  static constexpr std::size_t size = 8;

  Spi spi = 0;
  std::uint32_t low_sequence_number = 0;
};

// Returns nullopt if packet is shorter than a header.
[[nodiscard]] inline std::optional<Header> parse_header(ByteSpan packet) {
  if (packet.size() < Header::size) return std::nullopt;
  return Header{read_big_endian<std::uint32_t>(packet.data()),
                read_big_endian<std::uint32_t>(packet.data() + 4)};
}

inline constexpr unsigned iv_sequence_number_bits = 40;
inline constexpr std::uint64_t max_iv_prefix =
    (std::uint64_t{1} << (64 - iv_sequence_number_bits)) - 1;

// Returns the last number that the gateway may send. With ESN, the IV layout sets the limit.
[[nodiscard]] constexpr SequenceNumber get_max_sequence_number(bool uses_esn) {
  return (SequenceNumber{1} << (uses_esn ? iv_sequence_number_bits : 32)) - 1;
}

// Returns the gateway's IV. prefix is random for each tenure, so two
// owners of an SA would hardly share a nonce even if they shared a sequence number.
[[nodiscard]] inline std::uint64_t make_iv(std::uint64_t prefix, SequenceNumber sequence_number) {
  IPSECGW_CHECK(
      prefix <= max_iv_prefix && sequence_number <= get_max_sequence_number(/*uses_esn=*/true),
      "prefix={} or sequence_number={} overflows the IV", prefix, sequence_number);
  return (prefix << iv_sequence_number_bits) | sequence_number;
}

}  // namespace ipsecgw::esp
