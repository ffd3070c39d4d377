#pragma once

#include "control_plane/device_config/template_values.h"

namespace ipsecgw {

// Returns the value `bgp` of a template, which is false for a tunnel without BGP. One session, at
// the IPv4 inside address if there is one, carries each family that has an inside address.
[[nodiscard]] Expected<nlohmann::ordered_json> make_bgp_values(const DeviceTunnel& tunnel,
                                                               bool has_ipv6);

}  // namespace ipsecgw
