// Quantities as users type them. Parsers ignore letter case and surrounding whitespace, allow a
// space before the unit, and refuse negative or ambiguous values. Prefixes are powers of 1000.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "shared/common/error.h"
#include "shared/common/time.h"

namespace ipsecgw {

// "5000", "100_000", "5k", "1.5M", "1e6".
[[nodiscard]] Expected<std::uint64_t> parse_count(std::string_view text);
// Returns bits per second: "20mbit", "10 Mbps", "10M", "1.5 Gbit/s", "64000". Refuses "10MB".
[[nodiscard]] Expected<std::uint64_t> parse_bit_rate(std::string_view text);
// Returns packets per second: "5000", "5k", "5 kpps", "1.5 Mpps", "200 packets/s".
[[nodiscard]] Expected<std::uint64_t> parse_packet_rate(std::string_view text);
// "1000000", "500 MB", "4G", "1.5 Gbytes".
[[nodiscard]] Expected<std::uint64_t> parse_byte_count(std::string_view text);
// "300ms", "1.5 s", "10 min", "1h30m", "2 days". Only zero may omit the unit.
[[nodiscard]] Expected<Duration> parse_duration(std::string_view text);
// "0.25", "1e-3".
[[nodiscard]] Expected<double> parse_number(std::string_view text);
// Returns a value in [0, 1]: "0.25", "25%".
[[nodiscard]] Expected<double> parse_ratio(std::string_view text);

// Each rounds to four significant digits, in a form that its parser accepts.
[[nodiscard]] std::string format_bit_rate(std::uint64_t bits_per_second);        // "1.5 Gbit/s"
[[nodiscard]] std::string format_packet_rate(std::uint64_t packets_per_second);  // "5 kpps"
[[nodiscard]] std::string format_duration(Duration duration);                    // "300 ms"

}  // namespace ipsecgw
