#pragma once

#include "shared/common/setting.h"

namespace ipsecgw::settings {

inline constexpr Setting<std::uint32_t> store_generation{
    .path = "store_generation",
    .type = setting_types::count,
    .description = "Lowest generation of the store that is used. `store repair --lost` prints it",
    .default_value = 0};

}  // namespace ipsecgw::settings
