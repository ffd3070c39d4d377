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

inline constexpr Setting<std::uint64_t> link_speed{
    .path = "link_speed",
    .type = setting_types::bit_rate,
    .description = "Speed of each interface, if the kernel reports none or a higher one",
    .range = {{100'000, 10'000'000'000'000}}};

inline constexpr Setting<bool> shares_interfaces{
    .path = "shares_interfaces",
    .type = setting_types::boolean,
    .description =
        "A node and a front end use the same interfaces. An inventory sets it for a machine with "
        "both",
    .default_value = false};

}  // namespace ipsecgw::settings
