#pragma once

#include "data_plane/packet_io/packet_thread.h"
#include "shared/common/setting.h"

namespace ipsecgw::settings {

inline constexpr Setting<Duration> batch_interval{
    .path = "batch_interval",
    .type = setting_types::duration,
    .description = "Time between a packet thread's wake-ups under load",
    .default_value = default_batch_interval,
    .range = {{10us, 1ms}}};

}  // namespace ipsecgw::settings
