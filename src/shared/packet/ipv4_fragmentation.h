// IPv4 fragmentation as a router does it (RFC 791, section 3.2).
#pragma once

#include <absl/functional/function_ref.h>

#include "shared/packet/ip_packet.h"

namespace ipsecgw {

// In each function, packet spans exactly the IP packet that info describes.

// Whether it is an IPv4 packet without DF that ends within the largest possible datagram.
[[nodiscard]] bool can_fragment_packet(ByteSpan packet, const IpPacketInfo& info);

// Requires can_fragment_packet() and mtu >= 68. packet may itself be a fragment. Writes each
// fragment, of at most mtu bytes, to the space that reserve_packet returns for it.
void fragment_ipv4_packet(ByteSpan packet, const IpPacketInfo& info, std::size_t mtu,
                          absl::FunctionRef<MutableByteSpan(std::size_t size)> reserve_packet);

}  // namespace ipsecgw
