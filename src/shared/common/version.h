#pragma once

#include <string>

namespace ipsecgw {

// Returns the release of this program, such as "0.2.0".
[[nodiscard]] std::string get_program_version();

}  // namespace ipsecgw
