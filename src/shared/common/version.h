#pragma once

#include <cstdint>
#include <string>

namespace ipsecgw {

// A process supports every feature up to its feature level. That of release 0.2.0 is zero.
inline constexpr std::uint32_t standby_feature_level = 1;
inline constexpr std::uint32_t program_feature_level = standby_feature_level;

// Returns the release of this program, such as "0.2.0".
[[nodiscard]] std::string get_program_version();

}  // namespace ipsecgw
