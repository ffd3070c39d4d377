// The device's end of a tunnel.
#pragma once

#include "control_plane/ike/network_selectors.h"
#include "shared/common/inside_address.h"

namespace ipsecgw {

// Returns the lowest host of the subnet that is not the gateway.
[[nodiscard]] IpAddress select_device_address(const InsideAddress& inside);

// Each is constant for a tunnel, and rarely equal for two.
[[nodiscard]] std::string get_interface_label(const proto::TunnelRecord& tunnel);
[[nodiscard]] std::uint64_t get_interface_number(const proto::TunnelRecord& tunnel);

[[nodiscard]] std::uint32_t get_device_mtu(const proto::TunnelRecord& tunnel);

// As ike::make_tunnel_selectors(), for a device without tunnel interfaces. Such a device would send
// all of its traffic into the wide selectors of a tunnel with BGP.
[[nodiscard]] ike::TunnelSelectors make_policy_selectors(
    proto::TunnelRecord tunnel, const std::vector<IpPrefix>& network_prefixes,
    const absl::btree_multiset<IpPrefix>& transit_prefixes);

// Returns one comment line for each inside address of tunnel.
[[nodiscard]] std::string format_inside_address_notice(const proto::TunnelRecord& tunnel);
// Returns comment lines with the commands that give a Linux device its inside addresses, on a new
// interface of link_type.
[[nodiscard]] std::string format_bgp_interface_notice(const proto::TunnelRecord& tunnel,
                                                      std::string_view link_type);

}  // namespace ipsecgw
