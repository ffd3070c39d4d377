// The routes that the gateway advertises to devices.
#pragma once

#include <map>

#include "control_plane/bgp/policy.h"
#include "control_plane/store/cluster_state.h"
#include "shared/packet/route_preference.h"

namespace ipsecgw {

// Returns the prefixes that the network's routes and its selectors both cover, and its service
// address, in ascending order.
[[nodiscard]] std::vector<IpPrefix> list_network_exports(const proto::NetworkRecord& network);

// The best route to each prefix behind the offices and laptops of a network with transit.
class TransitRoutes {
 public:
  TransitRoutes() = default;
  TransitRoutes(const ClusterState& state, Vni vni, const std::vector<TunnelIndex>& offices);

  // Appends those that lead neither through tunnel nor through its AS. network_prefixes is a result
  // of list_network_exports(), and is left out.
  void append_exports(const proto::TunnelRecord& tunnel,
                      const std::vector<IpPrefix>& network_prefixes,
                      std::vector<bgp::ExportedRoute>& exports) const;

  bool operator==(const TransitRoutes&) const = default;

 private:
  struct BestRoute {
    RoutePreference preference;
    std::vector<std::uint32_t> as_path;
    std::vector<std::pair<TunnelIndex, std::uint32_t>> sources;  // Tunnels and their peer AS.

    bool operator==(const BestRoute&) const = default;
  };

  void add_route(const proto::TunnelRecord& tunnel, const IpPrefix& prefix,
                 const RoutePreference& preference, const std::vector<std::uint32_t>& as_path);

  std::map<IpPrefix, BestRoute> routes_;
};

}  // namespace ipsecgw
