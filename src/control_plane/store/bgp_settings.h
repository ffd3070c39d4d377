// The BGP settings of tunnels and networks, with their defaults and limits.
#pragma once

#include "proto/configuration.pb.h"

namespace ipsecgw {

inline constexpr std::uint32_t default_bgp_local_as = 64'512;  // The first private AS (RFC 6996).
inline constexpr std::uint32_t default_bgp_prefix_quota = 100;
inline constexpr std::uint32_t max_bgp_prefix_quota = 1000;
// The limit on the sum of the quotas of a network's tunnels.
inline constexpr std::uint32_t network_bgp_prefix_quota = 10'000;

[[nodiscard]] inline bool has_bgp(const proto::TunnelRecord& tunnel) {
  return tunnel.bgp_peer_as() != 0;
}

[[nodiscard]] inline std::uint32_t get_bgp_local_as(const proto::NetworkRecord& network) {
  return network.bgp_local_as() != 0 ? network.bgp_local_as() : default_bgp_local_as;
}

[[nodiscard]] inline std::uint32_t get_bgp_max_prefix_count(const proto::TunnelRecord& tunnel) {
  return tunnel.bgp_max_prefix_count() != 0 ? tunnel.bgp_max_prefix_count()
                                            : default_bgp_prefix_quota;
}

// Returns the number of prefixes that the tunnel's session may learn. It is zero without BGP.
[[nodiscard]] inline std::uint32_t get_bgp_prefix_quota(const proto::TunnelRecord& tunnel) {
  return has_bgp(tunnel) ? get_bgp_max_prefix_count(tunnel) : 0;
}

}  // namespace ipsecgw
