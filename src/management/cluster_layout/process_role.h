#pragma once

#include <array>
#include <string_view>

#include "shared/common/error.h"

namespace ipsecgw {

enum class ProcessRole { store, controller, frontend, node };

inline constexpr std::array process_roles{ProcessRole::store, ProcessRole::controller,
                                          ProcessRole::frontend, ProcessRole::node};

[[nodiscard]] std::string_view get_process_role_name(ProcessRole role);
[[nodiscard]] Expected<ProcessRole> parse_process_role(std::string_view text);

}  // namespace ipsecgw
