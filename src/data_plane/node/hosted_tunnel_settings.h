#pragma once

#include "data_plane/node/tenant_routes.h"
#include "shared/common/nested_prefixes.h"
#include "shared/packet/mtu_limits.h"

namespace ipsecgw {

// What a worker keeps of a tunnel's TunnelSpec. A newer spec replaces all of it.
struct HostedTunnelSettings {
  // Whether a packet to destination goes to a front end, which finds its tunnel or drops it.
  [[nodiscard]] bool is_transit(const IpAddress& destination) const {
    return (allows_transit &&
            (!routes.is_behind_vtep(destination) || is_reachable_only_by_transit(destination))) ||
           service_address == destination;
  }
  // Whether address is outside the network's selectors, and behind a VTEP or a laptop's. A tunnel
  // with BGP gets routes to the pools whatever the selectors. is_transit_packet says that address
  // is behind a tunnel, although a route to a VTEP may contain it. Requires has_selectors.
  [[nodiscard]] bool is_excluded(const IpAddress& address, bool is_transit_packet) const {
    return !is_within(selectors, address) &&
           ((!is_transit_packet && routes.is_behind_vtep(address)) ||
            (!has_bgp && is_in_address_pool(address)));
  }
  // Whether address may be that of a host behind a VTEP or behind any tunnel of the network.
  [[nodiscard]] bool may_be_assigned(const IpAddress& address) const {
    return is_within(tunnel_prefixes, address) || routes.is_behind_vtep(address);
  }
  [[nodiscard]] bool is_in_address_pool(const IpAddress& address) const {
    return !address_pools.empty() && is_within(address_pools, address);
  }

  NetworkUid network_uid = 0;
  Vni vni = 0;
  MacAddress gateway_mac;
  TunnelMtus mtus;
  bool allows_transit = false;
  bool has_inside_addresses = false;
  bool has_selectors = false;
  bool has_bgp = false;
  std::optional<IpAddress> service_address;  // Only if a service peer may be behind the tunnel.
  TenantRoutes routes;
  // The outermost of the network's, if transit or BGP makes those of the child SAs wider.
  std::vector<IpPrefix> selectors;
  std::vector<IpPrefix> tunnel_prefixes;  // The outermost of TunnelSpec's.
  std::vector<IpPrefix> address_pools;    // The same.

  // No packet reads the rest.
  Revision revision = -1;
  bool has_route_priority = false;
  std::uint32_t dpd_delay_seconds = 0;
  std::uint64_t child_lifetime_bytes = 0;

 private:
  // The selectors keep address from its VTEP, but another tunnel may have learned a longer prefix.
  // Only front ends know those.
  [[nodiscard]] bool is_reachable_only_by_transit(const IpAddress& address) const {
    return has_selectors && !is_within(selectors, address) && is_within(tunnel_prefixes, address);
  }
  static bool is_within(const std::vector<IpPrefix>& prefixes, const IpAddress& address) {
    const IpPrefix host{address, static_cast<std::uint8_t>(address.get_bit_count())};
    return find_covering_prefix(prefixes, host) != nullptr;
  }
};

}  // namespace ipsecgw
