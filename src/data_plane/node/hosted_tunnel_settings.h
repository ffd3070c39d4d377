#pragma once

#include "data_plane/node/tenant_routes.h"

namespace ipsecgw {

// What a worker keeps of a tunnel's TunnelSpec. A newer spec replaces all of it.
struct HostedTunnelSettings {
  static constexpr std::uint16_t unlimited_mtu = UINT16_MAX;

  // Whether a packet to destination goes to a front end, which finds its tunnel or drops it.
  [[nodiscard]] bool is_transit(const IpAddress& destination) const {
    return allows_transit && !routes.is_behind_vtep(destination);
  }

  Vni vni = 0;
  MacAddress gateway_mac;
  std::uint16_t mtu = unlimited_mtu;  // Of inner packets, in both directions.
  bool allows_transit = false;
  bool has_inside_addresses = false;
  TenantRoutes routes;

  // No packet reads the rest.
  Revision revision = -1;
  bool has_route_priority = false;
  std::uint32_t dpd_delay_seconds = 0;
  std::uint64_t child_lifetime_bytes = 0;
};

}  // namespace ipsecgw
