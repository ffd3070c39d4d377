#pragma once

#include "shared/common/time.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// What limits the size of one tunnel's inner packets. Every packet reads it.
struct TunnelMtu {
  static constexpr std::uint16_t unlimited = UINT16_MAX;

  std::uint16_t configured_mtu = unlimited;  // Of inner packets, in both directions.
  std::uint16_t path_mtu = unlimited;        // Of outer packets to the peer.
  std::uint32_t table_version = 0;           // That of the PathMtuTable when it set path_mtu.
};

// The part of one tunnel's ICMP state that ordinary packets do not read.
struct TunnelIcmpState {
  static constexpr int error_burst_size = 100;

  TimePoint path_mtu_expiry_time;
  RateLimiter error_limiter{1ms, error_burst_size};
};

}  // namespace ipsecgw
