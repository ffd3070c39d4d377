// Properties of UTF-8 text, on ICU. Every function is thread-safe.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace ipsecgw {

// Returns the form in which RFC 4518 compares text without regard to letter case, with each run of
// spaces as one and none at the ends. Returns nullopt if text is not UTF-8, or has a control
// character or another one that the RFC prohibits.
[[nodiscard]] std::optional<std::string> fold_text(std::string_view text);

// Returns text as it looks when it is pasted from a web page or a dialog: each non-ASCII space
// becomes an ASCII one, and characters without a glyph, such as U+200B and U+200E, are removed.
// Bytes that are not UTF-8 stay.
[[nodiscard]] std::string replace_invisible_characters(std::string_view text);

}  // namespace ipsecgw
