// Handling of text that users supply.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace ipsecgw {

// The result aliases text.
[[nodiscard]] std::string_view trim_whitespace(std::string_view text);

[[nodiscard]] bool equals_ignoring_case(std::string_view left, std::string_view right);

// Returns text for an error message: quoted, escaped to printable ASCII, and cut off if it is long.
[[nodiscard]] std::string quote_text(std::string_view text);

// Returns nullopt unless digits is an even number of hexadecimal digits.
[[nodiscard]] std::optional<std::string> parse_hex_digits(std::string_view digits);

}  // namespace ipsecgw
