#include "shared/common/printable_text.h"

#include <fmt/format.h>

#include <boost/locale/utf.hpp>

namespace ipsecgw {
namespace {

namespace utf = boost::locale::utf;

bool is_printable(utf::code_point code) {
  const auto is_within = [code](utf::code_point min, utf::code_point max) {
    return min <= code && code <= max;
  };
  return utf::is_valid_codepoint(code) && !is_within(0, 0x1f) && !is_within(0x7f, 0x9f) &&
         !is_within(0x2028, 0x202e) && !is_within(0x2066, 0x2069);
}

std::string escape_text(std::string_view text, bool keeps_line_feeds) {
  std::string escaped;
  for (const char* end = text.begin(); end != text.end();) {
    const char* begin = end;
    const utf::code_point code = utf::utf_traits<char>::decode(end, text.end());
    if (is_printable(code) || (keeps_line_feeds && code == '\n')) {
      escaped.append(begin, end);
      continue;
    }
    for (const char byte : std::string_view(begin, end)) {
      escaped += fmt::format("\\x{:02x}", static_cast<std::uint8_t>(byte));
    }
  }
  return escaped;
}

}  // namespace

std::string escape_control_characters(std::string_view text) {
  return escape_text(text, /*keeps_line_feeds=*/false);
}

std::string escape_lines(std::string_view text) {
  return escape_text(text, /*keeps_line_feeds=*/true);
}

}  // namespace ipsecgw
