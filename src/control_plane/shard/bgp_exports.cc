#include "control_plane/shard/bgp_exports.h"

#include <absl/algorithm/container.h>

#include "control_plane/ike/network_selectors.h"
#include "control_plane/store/learned_routes.h"
#include "control_plane/store/tunnel_liveness.h"
#include "shared/common/nested_prefixes.h"
#include "shared/common/packed_prefixes.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// A wide selector, which static offices need for learned routes, must not become a default route.
std::vector<IpPrefix> list_selected_routes(const proto::NetworkRecord& network) {
  std::vector<IpPrefix> routes = list_outermost_prefixes(ike::list_route_prefixes(network));
  if (network.selectors().empty()) return routes;
  const std::vector<IpPrefix> selectors =
      list_outermost_prefixes(ike::list_selector_prefixes(network));
  std::vector<IpPrefix> prefixes;
  const auto append_covered = [&](const auto& inner, const auto& outer) {
    absl::c_copy_if(inner, std::back_inserter(prefixes), [&](const IpPrefix& prefix) {
      return find_covering_prefix(outer, prefix) != nullptr;
    });
  };
  append_covered(routes, selectors);
  append_covered(selectors, routes);
  return list_outermost_prefixes(std::move(prefixes));
}

}  // namespace

std::vector<IpPrefix> list_network_exports(const proto::NetworkRecord& network) {
  std::vector<IpPrefix> prefixes = list_selected_routes(network);
  // A device usually prefers its own default route, so the gateway's must not hide the others.
  if (std::ranges::count(prefixes, 0, &IpPrefix::length) != 0) {
    proto::NetworkRecord specific_network = network;
    specific_network.clear_routes();
    for (const proto::VxlanRoute& route : network.routes()) {
      if (route.prefix().length() != 0) *specific_network.add_routes() = route;
    }
    absl::c_copy(list_selected_routes(specific_network), std::back_inserter(prefixes));
  }
  // A RADIUS server may be behind any BGP tunnel, and its replies need a route.
  if (!network.service_address().empty()) {
    prefixes.push_back({to_ip_address(network.service_address()), 32});
  }
  std::ranges::sort(prefixes);
  prefixes.erase(std::unique(prefixes.begin(), prefixes.end()), prefixes.end());
  return prefixes;
}

TransitRoutes::TransitRoutes(const ClusterState& state, Vni vni,
                             const std::vector<TunnelIndex>& offices) {
  if (const proto::RemoteEndpointRecord* endpoint = state.endpoints.find_record(vni)) {
    for (const proto::IpPrefix& pool : endpoint->address_pools()) routes_[to_ip_prefix(pool)];
  }
  for (const TunnelIndex index : offices) {
    const proto::TunnelRecord* tunnel = state.tunnels.find_record(index);
    const proto::SessionRecord* session = state.sessions.find_record(index);
    if (tunnel == nullptr || are_routes_withdrawn(*tunnel, session)) continue;
    for (const proto::IpPrefix& prefix : tunnel->remote_prefixes()) {
      add_route(*tunnel, to_ip_prefix(prefix), {.priority = tunnel->route_priority()}, {});
    }
    for (const proto::BgpRouteGroup& group : get_routing_bgp_record(*tunnel, session).learned()) {
      const auto preference = RoutePreference::from_learned_route(group, tunnel->route_priority(),
                                                                  /*is_withdrawn=*/false);
      const std::vector<std::uint32_t> as_path(group.as_path().begin(), group.as_path().end());
      for (const IpPrefix& prefix : unpack_prefixes(group)) {
        add_route(*tunnel, prefix, preference, as_path);
      }
    }
  }
}

void TransitRoutes::add_route(const proto::TunnelRecord& tunnel, const IpPrefix& prefix,
                              const RoutePreference& preference,
                              const std::vector<std::uint32_t>& as_path) {
  const auto [entry, is_new] = routes_.try_emplace(prefix);
  BestRoute& best = entry->second;
  if (is_new || preference < best.preference) best = {preference, as_path};
  if (preference == best.preference)
    best.sources.emplace_back(tunnel.index(), tunnel.bgp_peer_as());
}

void TransitRoutes::append_exports(const proto::TunnelRecord& tunnel,
                                   const std::vector<IpPrefix>& network_prefixes,
                                   std::vector<bgp::ExportedRoute>& exports) const {
  const auto is_same_site = [&](const auto& source) {
    return source.first == tunnel.index() || source.second == tunnel.bgp_peer_as();
  };
  for (const auto& [prefix, route] : routes_) {
    if (!absl::c_binary_search(network_prefixes, prefix) &&
        absl::c_none_of(route.sources, is_same_site) &&
        !absl::c_linear_search(route.as_path, tunnel.bgp_peer_as())) {
      exports.push_back({prefix, route.as_path});
    }
  }
}

}  // namespace ipsecgw
