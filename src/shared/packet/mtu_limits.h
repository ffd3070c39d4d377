// The configured limits on a packet's size. See journal/configured-mtu.md.
#pragma once

#include <algorithm>

#include "shared/packet/icmp_error.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {

inline constexpr std::size_t ethernet_mtu = 1500;

// Returns what VXLAN adds to an inner IP packet. family is that of the VTEP.
[[nodiscard]] constexpr std::size_t get_vxlan_overhead(AddressFamily family) {
  return get_ip_header_size(family) + udp_header_size + vxlan_headers_size;
}

// The underlay is the network between the gateway and the VTEPs. VXLAN is never fragmented on it:
// all tenants share the source address and the fragment IDs, and only the first fragment has the
// VNI, so a VTEP could join those of two tenants (RFC 4963). It must therefore carry every IPv6
// packet that a host cannot make smaller.
inline constexpr std::size_t min_underlay_mtu =
    min_ipv6_mtu + get_vxlan_overhead(AddressFamily::ipv6);

// With an AEAD cipher, the ESP packet then fits a PPPoE link in either address family.
inline constexpr std::uint16_t default_tunnel_mtu = 1400;

// The largest inner packets of a tunnel.
struct TunnelMtus {
  static constexpr std::uint16_t unlimited = UINT16_MAX;

  // mtu is as in TunnelRecord. It protects the path to the device, which an inbound packet has
  // already crossed. Only a value below the default may also be meant for the tenant's network.
  [[nodiscard]] static constexpr TunnelMtus from_setting(std::uint32_t mtu) {
    if (mtu == 0) return {};
    const auto limit =
        static_cast<std::uint16_t>(std::clamp<std::size_t>(mtu, min_ipv4_mtu, unlimited));
    return {.inbound = limit < default_tunnel_mtu ? limit : unlimited, .outbound = limit};
  }

  std::uint16_t inbound = unlimited;
  std::uint16_t outbound = unlimited;
};

// Returns the size of the largest outer packet that a tunnel sends to a VTEP of family. tunnel_mtu
// is as in TunnelRecord.
[[nodiscard]] constexpr std::size_t get_max_vxlan_size(std::size_t underlay_mtu,
                                                       std::uint32_t tunnel_mtu,
                                                       AddressFamily family) {
  return std::min(underlay_mtu,
                  TunnelMtus::from_setting(tunnel_mtu).inbound + get_vxlan_overhead(family));
}

}  // namespace ipsecgw
