#include "data_plane/node/tenant_routes.h"

#include "proto/configuration.pb.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

IndexedRouteTable::IndexedRouteTable(RouteTable routes) : RouteTable(std::move(routes)) {
  visit_values([this](const RouteTarget& target) {
    if (target.next_hop != NextHop{}) vtep_addresses_.insert(target.next_hop.vtep.address);
  });
}

TenantRoutes::TenantRoutes(const proto::NetworkRecord& network, SharedRoutes tables)
    : tables_(std::move(tables)) {
  RouteTable table;
  for (const proto::VxlanRoute& route : network.routes()) {
    const IpPrefix prefix = to_ip_prefix(route.prefix());
    const NextHop next_hop{to_endpoint(route.vtep()), to_mac_address(route.router_mac())};
    if (network.routes_size() > 1) {
      table.insert_prefix(prefix, {next_hop});
    } else {
      only_route_ = Route{{prefix.address, prefix.get_last_address()}, next_hop, prefix.length};
    }
  }
  if (!table.is_empty()) {
    tables_.vtep_routes = std::make_shared<IndexedRouteTable>(std::move(table));
  }
}

const NextHop* TenantRoutes::find_next_hop_in_table(const IpAddress& destination) const {
  if (!tables_.vtep_routes) return nullptr;
  const RouteTarget* target = tables_.vtep_routes->find_longest_match(destination);
  return target != nullptr ? &target->next_hop : nullptr;
}

int TenantRoutes::get_vtep_match_length(const IpAddress& address) const {
  if (only_route_)
    return only_route_->destinations.contains(address) ? only_route_->prefix_length : -1;
  return tables_.vtep_routes ? tables_.vtep_routes->get_match_length(address) : -1;
}

int TenantRoutes::get_tunnel_match_length(const IpAddress& address) const {
  return tables_.tunnel_routes ? tables_.tunnel_routes->get_match_length(address) : -1;
}

bool TenantRoutes::is_behind_vtep(const IpAddress& destination) const {
  return get_vtep_match_length(destination) > get_tunnel_match_length(destination);
}

bool TenantRoutes::has_source_route(const IpAddress& source, TunnelIndex tunnel_index,
                                    const LearnedPrefixes& learned_prefixes) const {
  const RouteTarget* target =
      tables_.tunnel_routes ? tables_.tunnel_routes->find_longest_match(source) : nullptr;
  if (target != nullptr && std::ranges::count(target->tunnel_indexes, tunnel_index) != 0)
    return true;
  const int learned_length = learned_prefixes.get_match_length(source);
  if (learned_length <= get_vtep_match_length(source)) return false;
  if (target == nullptr) return true;
  const int configured_length = get_tunnel_match_length(source);
  return learned_length > configured_length ||
         (learned_length == configured_length && target->is_shared);
}

// A source without a route is a router's, whose ICMP error the selectors have admitted.
bool TenantRoutes::is_source_allowed_by_table(const IpAddress& source,
                                              TunnelIndex tunnel_index) const {
  const RouteTarget* target = tables_.tunnel_routes->find_longest_match(source);
  return target == nullptr || std::ranges::count(target->tunnel_indexes, tunnel_index) != 0;
}

}  // namespace ipsecgw
