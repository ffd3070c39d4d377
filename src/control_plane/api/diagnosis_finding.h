#pragma once

#include <string>
#include <string_view>

namespace ipsecgw {

// The result of `tunnel diagnose` for one leg.
struct Finding {
  std::string_view status;  // "ok", "failed" or "unknown".
  std::string detail;
};

}  // namespace ipsecgw
