#pragma once

#include <absl/strings/escaping.h>

#include "shared/common/bytes.h"

namespace ipsecgw {

// For test vectors. Ignores spaces.
[[nodiscard]] inline Bytes decode_hex(std::string_view text) {
  std::string digits(text);
  std::erase(digits, ' ');
  const std::string bytes = absl::HexStringToBytes(digits);
  return {bytes.begin(), bytes.end()};
}

}  // namespace ipsecgw
