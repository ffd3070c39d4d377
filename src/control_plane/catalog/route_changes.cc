#include "control_plane/catalog/route_changes.h"

#include <set>

#include "control_plane/store/route_edits.h"

namespace ipsecgw {
namespace {

Expected<void> check_vteps(const RouteMessages& routes, const auto& known_vteps) {
  for (int index = 0; index < routes.size(); ++index) {
    const Endpoint vtep = to_endpoint(routes[index].vtep());
    if (known_vteps.contains(vtep)) continue;
    return make_field_error(ErrorCode::invalid_argument, fmt::format("routes[{}].vtep", index),
                            "{} is not a VTEP of this network, and only an operator can add one",
                            vtep.to_string());
  }
  return {};
}

std::set<IpPrefix> list_changed_prefixes(const proto::ChangeRoutesRequest& request) {
  std::set<IpPrefix> prefixes;
  for (const proto::VxlanRoute& route : request.added_routes())
    prefixes.insert(to_ip_prefix(route.prefix()));
  for (const proto::IpPrefix& prefix : request.removed_prefixes())
    prefixes.insert(to_ip_prefix(prefix));
  return prefixes;
}

}  // namespace

Expected<void> check_vteps_are_known(const RouteMessages& routes,
                                     const proto::NetworkRecord& network) {
  std::set<Endpoint> known_vteps;
  for (const proto::VxlanRoute& route : network.routes()) {
    known_vteps.insert(to_endpoint(route.vtep()));
  }
  return check_vteps(routes, known_vteps);
}

NetworkRoutes::NetworkRoutes(const proto::NetworkRecord& network) {
  edits_.set_network_uid(network.uid());
  for (const proto::VxlanRoute& route : network.routes()) add_route(route);
}

Expected<void> NetworkRoutes::check_change(const proto::ChangeRoutesRequest& request) const {
  if (!request.may_add_vteps()) RETURN_IF_ERROR(check_vteps(request.added_routes(), route_counts_));
  for (const proto::IpPrefix& prefix : request.removed_prefixes()) {
    if (vteps_.contains(to_ip_prefix(prefix))) continue;
    return make_field_error(ErrorCode::not_found, "prefixes", "no route has the prefix {}",
                            to_ip_prefix(prefix).to_string());
  }
  const std::ptrdiff_t route_count =
      std::ssize(vteps_) + request.added_routes_size() -
      std::ranges::count_if(list_changed_prefixes(request),
                            [this](const IpPrefix& prefix) { return vteps_.contains(prefix); });
  if (route_count > 0 && route_count <= max_route_count) return {};
  return make_error(
      ErrorCode::failed_precondition, "network '{}/{}' would have {} routes, expected 1 to {}",
      request.network().tenant(), request.network().name(), route_count, max_route_count);
}

void NetworkRoutes::apply_change(const proto::ChangeRoutesRequest& request) {
  const std::set<IpPrefix> prefixes = list_changed_prefixes(request);
  const auto erase_changed = [&](auto& messages, const auto& get_prefix) {
    messages.erase(std::remove_if(messages.begin(), messages.end(),
                                  [&](const auto& message) {
                                    return prefixes.contains(to_ip_prefix(get_prefix(message)));
                                  }),
                   messages.end());
  };
  erase_changed(*edits_.mutable_added_routes(), std::mem_fn(&proto::VxlanRoute::prefix));
  erase_changed(*edits_.mutable_removed_prefixes(), std::identity());
  edits_.mutable_added_routes()->MergeFrom(request.added_routes());
  for (const IpPrefix& prefix : prefixes) remove_route(prefix);
  for (const proto::VxlanRoute& route : request.added_routes()) add_route(route);
  for (const IpPrefix& prefix : prefixes) {
    if (!vteps_.contains(prefix)) *edits_.add_removed_prefixes() = to_proto(prefix);
  }
  edits_.set_route_count(static_cast<std::uint32_t>(vteps_.size()));
}

void NetworkRoutes::merge_edits(proto::NetworkRecord& network) {
  apply_route_edits(edits_, network);
  edits_.clear_added_routes();
  edits_.clear_removed_prefixes();
}

void NetworkRoutes::add_route(const proto::VxlanRoute& route) {
  const Endpoint vtep = to_endpoint(route.vtep());
  if (vteps_.emplace(to_ip_prefix(route.prefix()), vtep).second) ++route_counts_[vtep];
}

void NetworkRoutes::remove_route(const IpPrefix& prefix) {
  const auto route = vteps_.extract(prefix);
  if (route && --route_counts_.at(route.mapped()) == 0) route_counts_.erase(route.mapped());
}

}  // namespace ipsecgw
