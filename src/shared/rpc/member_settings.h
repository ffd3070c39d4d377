#pragma once

#include "shared/common/setting.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw::settings {

inline constexpr Setting<Duration> failure_timeout{
    .path = "failure_timeout",
    .type = setting_types::duration,
    .description = "Silence after which a member is reported as failed",
    .default_value = default_failure_timeout,
    .range = {{150ms, 1min}}};

}  // namespace ipsecgw::settings
