// Escaping of users' text before it reaches a terminal or a log.
#pragma once

#include <string>
#include <string_view>

namespace ipsecgw {

// Returns text with \xNN in place of each byte that is not UTF-8, or that belongs to a control
// character, a line separator or a bidirectional control. The result is one line.
[[nodiscard]] std::string escape_control_characters(std::string_view text);

// The same, except that line feeds stay.
[[nodiscard]] std::string escape_lines(std::string_view text);

}  // namespace ipsecgw
