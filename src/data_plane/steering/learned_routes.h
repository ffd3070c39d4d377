#pragma once

#include <vector>

#include "data_plane/steering/tenant_network.h"
#include "proto/steering.pb.h"

namespace ipsecgw {

// The learned routes that one tunnel has added to its network. The caller commits the network.
class LearnedRoutes {
 public:
  // Changes only the routes that differ. It takes constant time if none does, as after a failover.
  void update_routes(const proto::SteeringTunnel& tunnel, TenantNetwork& network);
  void remove_routes(TunnelIndex tunnel_index, TenantNetwork& network) {
    replace_routes(tunnel_index, {}, network);
  }

 private:
  using Route = std::pair<IpPrefix, RoutePreference>;
  struct Version {
    std::uint64_t digest = 0;
    std::uint32_t route_priority = 0;
    bool is_withdrawn = false;

    bool operator==(const Version&) const = default;
  };

  void replace_routes(TunnelIndex tunnel_index, std::vector<Route> routes, TenantNetwork& network);

  std::optional<Version> version_;
  std::vector<Route> routes_;  // Sorted.
};

}  // namespace ipsecgw
