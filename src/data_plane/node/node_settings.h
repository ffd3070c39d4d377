#pragma once

#include "data_plane/node/node_options.h"
#include "shared/common/setting.h"

namespace ipsecgw::settings {

inline constexpr Setting<std::uint32_t> workers{.path = "workers",
                                                .type = setting_types::count,
                                                .description = "Packet threads",
                                                .default_value = 1,
                                                .range = {{1, 256}}};

inline constexpr Setting<double> cpu_limit{
    .path = "cpu_limit",
    .type = setting_types::ratio,
    .description = "Share of a core that each worker may use",
    .default_value = 1,
    .range = {{0.05, 1}}};

inline constexpr Setting<std::uint32_t> node_mtu{.path = "mtu",
                                                 .type = setting_types::count,
                                                 .description = "MTU of the internal network",
                                                 .default_value = default_link_mtu,
                                                 .range = {{min_node_mtu, max_link_mtu}}};

inline constexpr Setting<bool> af_xdp{
    .path = "af_xdp",
    .type = setting_types::boolean,
    .description = "Save CPU on the direct path. Single packets then bypass tc and tcpdump",
    .default_value = true};

inline constexpr Setting<Duration> ledger_interval{
    .path = "ledger_interval",
    .type = setting_types::duration,
    .description = "Time between ledger rounds under load",
    .default_value = ReplicatorOptions().min_round_interval,
    .range = {{10us, 1ms}}};

}  // namespace ipsecgw::settings
