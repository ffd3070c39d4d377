// Passes data through restart_process(), in an anonymous file that replaces the standard input.
#pragma once

#include <string>
#include <string_view>

#include "shared/common/error.h"

namespace ipsecgw {

// state must contain no secret.
[[nodiscard]] Expected<void> save_restart_state(std::string_view state);

// Returns what the previous incarnation of this process saved, only once, or else an empty string.
[[nodiscard]] Expected<std::string> take_restart_state();

}  // namespace ipsecgw
