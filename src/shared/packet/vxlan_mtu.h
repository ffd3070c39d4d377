// VXLAN over IPv4 avoids outer fragments: all tenants share their source address and 16-bit ID, and
// only the first has the VNI, so a VTEP could join those of two tenants (RFC 4963).
#pragma once

#include <vector>

#include "shared/packet/vxlan.h"

namespace ipsecgw {

// RFC 7348, section 5, recommends a hash of the inner packet within the dynamic ports.
inline constexpr std::uint16_t vxlan_source_port_prefix = 0xc000;

// Any ICMP error can lower a relay's path MTU to this default of net.ipv4.route.min_pmtu.
inline constexpr std::size_t min_vtep_path_mtu = 552;

// In each function, path_mtu is that of outer IPv4 packets, and at least min_vtep_path_mtu.

[[nodiscard]] constexpr std::size_t get_vxlan_inner_mtu(std::size_t path_mtu) {
  return path_mtu - ipv4_header_size - udp_header_size - vxlan_headers_size;
}

// Returns a datagram for each fragment of the inner packet, or none if that forbids fragmentation.
[[nodiscard]] std::vector<Bytes> fragment_inner_packet(ByteSpan datagram, std::size_t path_mtu);

// Returns the datagram with a "packet too big" for the sender of the inner packet. It is empty if
// no error may be sent.
[[nodiscard]] Bytes build_too_big_datagram(ByteSpan datagram, std::size_t path_mtu);

}  // namespace ipsecgw
