// The addresses of the hosts of a benchmark. Each contains the index of the generator thread that
// plays the host, so the kernel can pass any frame to that thread without knowing its protocol.
//
//   | range | host index | thread index (5 bits) | address within a /30 (2 bits) |
#pragma once

#include "load/generator.h"

namespace ipsecgw::bench {

inline constexpr unsigned thread_index_shift = 2;
inline constexpr unsigned max_thread_count = 32;
// This bit of the range is set in the address of a VTEP or a tenant's host, and not of a peer.
inline constexpr unsigned tenant_side_shift = 23;

[[nodiscard]] peer::TunnelId get_tunnel_of_peer(const IpAddress& peer_address);

// Replaces the loopback addresses of plan, with which generator was started, before the generator
// adds its networks. has_unique_prefixes is for a gateway without VNIs, which cannot separate
// tenants whose prefixes overlap.
[[nodiscard]] Expected<void> assign_addresses(scenario::Plan& plan,
                                              const load::Generator& generator,
                                              bool has_unique_prefixes);

}  // namespace ipsecgw::bench
