#pragma once

#include "shared/common/setting.h"

namespace ipsecgw::settings {

inline constexpr Setting<std::uint64_t> capacity_rate{
    .path = "capacity.rate",
    .type = setting_types::bit_rate,
    .description = "Bit rate that it may commit, in place of the measured one"};

inline constexpr Setting<std::uint64_t> capacity_packet_rate{
    .path = "capacity.packet_rate",
    .type = setting_types::packet_rate,
    .description = "Packet rate that it may commit, in place of the measured one"};

}  // namespace ipsecgw::settings
