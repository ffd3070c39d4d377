#pragma once

#include <string>

namespace ipsecgw {

// Returns the release of this program, as MAJOR.MINOR.PATCH.
[[nodiscard]] std::string get_program_version();

}  // namespace ipsecgw
