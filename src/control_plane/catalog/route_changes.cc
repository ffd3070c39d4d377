#include "control_plane/catalog/route_changes.h"

#include <set>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

Expected<void> check_vteps_are_known(const RouteMessages& routes,
                                     const proto::NetworkRecord& network) {
  std::set<Endpoint> known_vteps;
  for (const proto::VxlanRoute& route : network.routes()) {
    known_vteps.insert(to_endpoint(route.vtep()));
  }
  for (int index = 0; index < routes.size(); ++index) {
    const Endpoint vtep = to_endpoint(routes[index].vtep());
    if (known_vteps.contains(vtep)) continue;
    return make_field_error(ErrorCode::invalid_argument, fmt::format("routes[{}].vtep", index),
                            "{} is not a VTEP of this network, and only an operator can add one",
                            vtep.to_string());
  }
  return {};
}

Expected<proto::UpdateNetworkRequest> plan_route_change(const proto::NetworkRecord& network,
                                                        const proto::ChangeRoutesRequest& request) {
  if (!request.may_add_vteps()) {
    RETURN_IF_ERROR(check_vteps_are_known(request.added_routes(), network));
  }
  std::set<IpPrefix> added_prefixes;
  for (const proto::VxlanRoute& route : request.added_routes()) {
    added_prefixes.insert(to_ip_prefix(route.prefix()));
  }
  std::set<IpPrefix> pending_removals;
  for (const proto::IpPrefix& prefix : request.removed_prefixes()) {
    pending_removals.insert(to_ip_prefix(prefix));
  }

  proto::UpdateNetworkRequest update;
  update.add_paths("routes");
  update.mutable_network()->set_tenant(network.tenant());
  update.mutable_network()->set_name(network.name());
  RouteMessages& routes = *update.mutable_network()->mutable_routes();
  for (const proto::VxlanRoute& route : network.routes()) {
    const IpPrefix prefix = to_ip_prefix(route.prefix());
    if (pending_removals.erase(prefix) == 0 && !added_prefixes.contains(prefix)) {
      *routes.Add() = route;
    }
  }
  routes.MergeFrom(request.added_routes());

  if (!pending_removals.empty()) {
    return make_field_error(ErrorCode::not_found, "prefixes", "no route has the prefix {}",
                            pending_removals.begin()->to_string());
  }
  if (routes.empty() || routes.size() > max_route_count) {
    return make_error(ErrorCode::failed_precondition,
                      "network '{}/{}' would have {} routes, expected 1 to {}", network.tenant(),
                      network.name(), routes.size(), max_route_count);
  }
  return update;
}

}  // namespace ipsecgw
