#pragma once

#include "shared/common/setting.h"

namespace ipsecgw::settings {

inline constexpr Setting<bool> raw_esp{
    .path = "raw_esp",
    .type = setting_types::boolean,
    .description = "Accept ESP without UDP encapsulation. Needs CAP_NET_RAW",
    .default_value = false};

inline constexpr Setting<bool> vxlan_gro{
    .path = "vxlan_gro",
    .type = setting_types::boolean,
    .description =
        "Save CPU on bulk traffic. Safe only if every VTEP is behind a physical network card",
    .default_value = false};

inline constexpr Setting<bool> xdp_steering{
    .path = "xdp_steering",
    .type = setting_types::boolean,
    .description = "On the direct path, steer in the network card's driver. For small packets",
    .default_value = false};

inline constexpr Setting<std::uint64_t> max_worker_packet_rate{
    .path = "max_worker_packet_rate",
    .type = setting_types::packet_rate,
    .description = "On the direct path, a worker gets only committed packets beyond this rate",
    .default_value = 1'000'000,
    .range = {{1000, 100'000'000}}};

}  // namespace ipsecgw::settings
