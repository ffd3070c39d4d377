#pragma once

#include "data_plane/packet_io/data_path.h"
#include "data_plane/packet_io/packet_thread.h"
#include "shared/common/setting.h"
#include "shared/packet/mtu_limits.h"

namespace ipsecgw::settings {

inline constexpr std::array<std::string_view, 3> data_path_names{"relay", "direct", "dpdk"};

inline constexpr SettingType<DataPath> data_path_type{
    "relay|direct|dpdk", "a data path",
    [](std::string_view text) {
      return EnumParser<DataPath>{{data_path_names.begin(), data_path_names.end()}}(text);
    },
    [](DataPath path) -> std::string {
      return std::string(data_path_names.at(static_cast<std::size_t>(path)));
    }};

inline constexpr Setting<DataPath> data_path{
    .path = "data_path",
    .type = data_path_type,
    .description =
        "With direct, front ends steer in the kernel and nodes send for themselves. An inventory's "
        "default is direct",
    .default_value = DataPath::relay};

inline constexpr Setting<Duration> batch_interval{
    .path = "batch_interval",
    .type = setting_types::duration,
    .description =
        "Time between a packet thread's wake-ups under load. A direct node's default is 400 us",
    .default_value = default_batch_interval,
    .range = {{10us, 1ms}}};

inline constexpr Setting<std::uint32_t> underlay_mtu{
    .path = "underlay_mtu",
    .type = setting_types::count,
    .description = "MTU of every path from the gateway to a VTEP",
    .default_value = ethernet_mtu,
    .range = {{min_underlay_mtu, UINT16_MAX}}};

}  // namespace ipsecgw::settings
