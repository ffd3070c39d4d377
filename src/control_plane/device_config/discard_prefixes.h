// The destinations that a device must not send by its default route while the tunnel is down.
#pragma once

#include "control_plane/device_config/template_values.h"

namespace ipsecgw {

// Replaces 0.0.0.0/0 and ::/0 with their halves, whose routes take precedence over a default route.
[[nodiscard]] std::vector<IpPrefix> split_default_prefixes(const std::vector<IpPrefix>& prefixes);

// None is longer than a route through the tunnel that it overlaps, so it hides none.
[[nodiscard]] std::vector<IpPrefix> list_discard_prefixes(const DeviceTunnel& tunnel);

}  // namespace ipsecgw
