#pragma once

#include "shared/common/setting.h"

namespace ipsecgw::settings {

inline constexpr Setting<bool> raw_esp{
    .path = "raw_esp",
    .type = setting_types::boolean,
    .description = "Accept ESP without UDP encapsulation. Needs CAP_NET_RAW",
    .default_value = false};

inline constexpr Setting<bool> xdp_steering{
    .path = "xdp_steering",
    .type = setting_types::boolean,
    .description = "On the direct path, steer in the network card's driver. For small packets",
    .default_value = false};

}  // namespace ipsecgw::settings
