#include "data_plane/steering/learned_routes.h"

#include "shared/common/packed_prefixes.h"

namespace ipsecgw {

void LearnedRoutes::update_routes(const proto::SteeringTunnel& tunnel, TenantNetwork& network) {
  const Version version{tunnel.learned_routes_digest(), tunnel.route_priority(),
                        tunnel.is_withdrawn()};
  if (std::exchange(version_, version) == version) return;
  std::vector<Route> routes;
  for (const proto::BgpRouteGroup& group : tunnel.learned_routes()) {
    const auto preference =
        RoutePreference::from_learned_route(group, version.route_priority, version.is_withdrawn);
    for (const IpPrefix& prefix : unpack_prefixes(group)) routes.emplace_back(prefix, preference);
  }
  std::ranges::sort(routes);
  routes.shrink_to_fit();
  replace_routes(tunnel.target().tunnel_index(), std::move(routes), network);
}

void LearnedRoutes::replace_routes(TunnelIndex tunnel_index, std::vector<Route> routes,
                                   TenantNetwork& network) {
  std::vector<Route> changes;
  std::ranges::set_difference(routes_, routes, std::back_inserter(changes));
  for (const auto& [prefix, preference] : changes) {
    network.remove_route(prefix, tunnel_index, /*is_learned=*/true);
  }
  changes.clear();
  std::ranges::set_difference(routes, routes_, std::back_inserter(changes));
  for (const auto& [prefix, preference] : changes) {
    network.add_route(prefix, tunnel_index, preference);
  }
  routes_ = std::move(routes);
}

}  // namespace ipsecgw
