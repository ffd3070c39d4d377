#include "shared/common/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include <algorithm>

namespace ipsecgw {
namespace {

absl::string_view as_absl_view(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

std::string_view trim_whitespace(std::string_view text) {
  const absl::string_view trimmed = absl::StripAsciiWhitespace(as_absl_view(text));
  return {trimmed.data(), trimmed.size()};
}

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return absl::EqualsIgnoreCase(as_absl_view(left), as_absl_view(right));
}

std::string quote_text(std::string_view text) {
  constexpr std::size_t max_size = 80;
  return fmt::format("\"{}{}\"", absl::CHexEscape(as_absl_view(text.substr(0, max_size))),
                     text.size() > max_size ? "..." : "");
}

std::optional<std::string> parse_hex_digits(std::string_view digits) {
  if (digits.size() % 2 != 0 || !std::all_of(digits.begin(), digits.end(), absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  return absl::HexStringToBytes({digits.data(), digits.size()});
}

}  // namespace ipsecgw
