#include "control_plane/api/route_actions.h"

#include "control_plane/api/api_call.h"
#include "control_plane/api/fields/bgp_fields.h"
#include "control_plane/store/learned_routes.h"
#include "control_plane/store/tunnel_liveness.h"
#include "shared/common/packed_prefixes.h"
#include "shared/common/prefix_list.h"
#include "shared/packet/route_preference.h"

namespace ipsecgw {
namespace {

// Above the sum of a network's limits on routes to VTEPs and on learned routes.
constexpr std::size_t max_listed_route_count = 25'000;

struct TunnelRoute {
  const proto::TunnelRecord* tunnel = nullptr;
  RoutePreference preference;
  const proto::BgpRouteGroup* attributes = nullptr;  // Null for a remote prefix.
};

// For each prefix, the routes that front ends use, by tunnel index.
using SelectedRoutes = std::map<IpPrefix, std::vector<TunnelRoute>>;

void offer_route(std::vector<TunnelRoute>& selected, const TunnelRoute& route) {
  if (!selected.empty() && route.preference > selected[0].preference) return;
  if (!selected.empty() && route.preference < selected[0].preference) selected.clear();
  const auto get_index = [](const TunnelRoute& other) { return other.tunnel->index(); };
  selected.insert(std::ranges::upper_bound(selected, get_index(route), {}, get_index), route);
  if (selected.size() > max_equal_route_count) selected.pop_back();
}

// Omits the addresses of remote users, and each prefix that is_included rejects.
SelectedRoutes select_tunnel_routes(const ClusterState& state, const std::string& tenant, Vni vni,
                                    absl::FunctionRef<bool(const IpPrefix&)> is_included) {
  SelectedRoutes routes;
  const auto& indexes = state.get_tunnels_by_name();
  for (auto entry = indexes.lower_bound({tenant, ""});
       entry != indexes.end() && entry->first.tenant == tenant; ++entry) {
    const proto::TunnelRecord& tunnel = *state.tunnels.find_record(entry->second);
    if (tunnel.vni() != vni || tunnel.has_remote_session()) continue;
    const proto::SessionRecord* session = state.sessions.find_record(tunnel.index());
    const bool is_withdrawn = are_routes_withdrawn(tunnel, session);
    for (const proto::IpPrefix& message : tunnel.remote_prefixes()) {
      if (const IpPrefix prefix = to_ip_prefix(message); is_included(prefix)) {
        offer_route(routes[prefix],
                    {&tunnel, {.is_withdrawn = is_withdrawn, .priority = tunnel.route_priority()}});
      }
    }
    for (const proto::BgpRouteGroup& group : get_routing_bgp_record(tunnel, session).learned()) {
      const auto preference =
          RoutePreference::from_learned_route(group, tunnel.route_priority(), is_withdrawn);
      for (const IpPrefix& prefix : unpack_prefixes(group)) {
        if (is_included(prefix)) offer_route(routes[prefix], {&tunnel, preference, &group});
      }
    }
  }
  return routes;
}

nlohmann::json list_as_numbers(const proto::BgpRouteGroup& group) {
  return std::vector(group.as_path().begin(), group.as_path().end());
}

std::map<IpPrefix, const proto::BgpRouteGroup*> sort_routes(const auto& groups) {
  std::map<IpPrefix, const proto::BgpRouteGroup*> routes;
  for (const proto::BgpRouteGroup& group : groups) {
    for (const IpPrefix& prefix : unpack_prefixes(group)) routes.emplace(prefix, &group);
  }
  return routes;
}

nlohmann::json describe_learned_routes(const ClusterState& state, const proto::TunnelRecord& tunnel,
                                       const proto::BgpRecord& bgp) {
  const auto learned = sort_routes(bgp.learned());
  SelectedRoutes selected =
      select_tunnel_routes(state, tunnel.tenant(), tunnel.vni(),
                           [&](const IpPrefix& prefix) { return learned.contains(prefix); });
  nlohmann::json routes = nlohmann::json::array();
  for (const auto& [prefix, group] : learned) {
    routes.push_back({{"prefix", prefix.to_string()},
                      {"as_path", list_as_numbers(*group)},
                      {"med", group->med()},
                      {"is_stale", group->is_stale()},
                      {"is_selected", std::ranges::count(selected[prefix], group,
                                                         &TunnelRoute::attributes) != 0}});
  }
  return routes;
}

Expected<void> get_tunnel_routes(ApiCall& call) {
  RETURN_IF_ERROR(call.finish_reading());
  ASSIGN_OR_RETURN(const auto* tunnel, call.find_record<proto::TunnelRecord>());
  const ClusterState& state = call.backend.context.state;
  const proto::BgpRecord& bgp =
      get_bgp_record(*tunnel, state.sessions.find_record(tunnel->index()));
  nlohmann::json advertised = nlohmann::json::array();
  for (const auto& [prefix, group] : sort_routes(bgp.advertised())) {
    advertised.push_back({{"prefix", prefix.to_string()}});
  }
  nlohmann::json rejected = nlohmann::json::array();
  for (const proto::BgpRejectedRoute& route : bgp.rejected()) {
    rejected.push_back(
        {{"prefix", to_ip_prefix(route.prefix()).to_string()}, {"reason", route.reason()}});
  }
  return call.send_json(
      {{"bgp_state", make_nullable(has_bgp(*tunnel), get_bgp_state_name(bgp.state()))},
       {"remote_prefixes", format_prefixes(tunnel->remote_prefixes())},
       {"learned", describe_learned_routes(state, *tunnel, bgp)},
       {"advertised", std::move(advertised)},
       {"rejected", std::move(rejected)},
       {"has_more_rejected", bgp.has_more_rejected()},
       {"is_over_quota", bgp.is_over_quota()}});
}

nlohmann::json make_route_entry(const IpPrefix& prefix, std::string_view source) {
  return {{"prefix", prefix.to_string()},
          {"source", source},
          {"vtep", nullptr},
          {"tunnels", nlohmann::json::array()},
          {"as_path", nullptr},
          {"med", nullptr},
          {"is_withdrawn", false}};
}

nlohmann::json describe_selected_routes(const IpPrefix& prefix,
                                        const std::vector<TunnelRoute>& routes) {
  const TunnelRoute& first = routes.front();
  nlohmann::json entry = make_route_entry(prefix, first.preference.is_learned ? "bgp" : "static");
  entry["is_withdrawn"] = first.preference.is_withdrawn;
  if (first.attributes != nullptr) {
    entry.update({{"as_path", list_as_numbers(*first.attributes)}, {"med", first.preference.med}});
  }
  for (const TunnelRoute& route : routes) entry["tunnels"].push_back(route.tunnel->name());
  std::sort(entry["tunnels"].begin(), entry["tunnels"].end());
  return entry;
}

Expected<void> get_network_routes(ApiCall& call) {
  const std::optional<IpPrefix> filter = call.query.read_optional("prefix", IpPrefix::parse);
  RETURN_IF_ERROR(call.finish_reading());
  ASSIGN_OR_RETURN(const auto* network, call.find_record<proto::NetworkRecord>());
  const ClusterState& state = call.backend.context.state;
  const auto is_included = [&](const IpPrefix& prefix) {
    return !filter || filter->overlaps(prefix);
  };
  std::multimap<IpPrefix, nlohmann::json> entries;
  for (const proto::VxlanRoute& route : network->routes()) {
    if (const IpPrefix prefix = to_ip_prefix(route.prefix()); is_included(prefix)) {
      entries.emplace(prefix, make_route_entry(prefix, "vtep"))->second["vtep"] =
          to_endpoint(route.vtep()).to_string();
    }
  }
  if (const proto::RemoteEndpointRecord* endpoint = state.endpoints.find_record(network->vni())) {
    for (const proto::IpPrefix& message : endpoint->address_pools()) {
      const IpPrefix pool = to_ip_prefix(message);
      if (is_included(pool)) entries.emplace(pool, make_route_entry(pool, "address_pool"));
    }
  }
  bool has_more_routes = false;
  for (const auto& [prefix, routes] :
       select_tunnel_routes(state, network->tenant(), network->vni(), is_included)) {
    has_more_routes = entries.size() >= max_listed_route_count;
    if (has_more_routes) break;
    entries.emplace(prefix, describe_selected_routes(prefix, routes));
  }
  nlohmann::json routes = nlohmann::json::array();
  for (auto& [prefix, entry] : entries) routes.push_back(std::move(entry));
  return call.send_json({{"routes", std::move(routes)}, {"has_more_routes", has_more_routes}});
}

}  // namespace

ResourceAction make_tunnel_routes_action() {
  using enum FieldType;
  const FieldSpec prefix{"prefix", text, "The destination"};
  return {
      .name = "routes",
      .method = "GET",
      .summary = "Show the routes that it has learned and advertises by BGP",
      .access = OperationAccess::tenant,
      .handler = get_tunnel_routes,
      .result = {make_bgp_state_spec(),
                 {"remote_prefixes", text, "Its static routes", FieldFlag::list},
                 make_object_spec(
                     "learned", "The accepted routes of the device", FieldFlag::list,
                     {prefix,
                      {"as_path", integer, "The nearest AS first", FieldFlag::list},
                      {"med", integer, "The multi-exit discriminator, or 0"},
                      {"is_stale", boolean, "Whether it is kept during a graceful restart"},
                      {"is_selected", boolean, "Whether it carries packets to the prefix"}}),
                 make_object_spec("advertised", "The routes sent to the device", FieldFlag::list,
                                  {prefix}),
                 make_object_spec("rejected", "The first routes that the gateway has refused",
                                  FieldFlag::list, {prefix, {"reason", text, "Why it is refused"}}),
                 {"has_more_rejected", boolean, "Whether rejected is incomplete"},
                 {"is_over_quota", boolean, "Whether routes beyond bgp_max_prefixes were ignored"}},
      .example = "acme/office"};
}

ResourceAction make_network_routes_action() {
  using enum FieldType;
  const FieldSpecs route{
      {"prefix", text, "The destination. The longest match applies"},
      {"source", text, "vtep, address_pool, static or bgp"},
      {"vtep", text, "The next hop, if that is a VTEP", FieldFlag::nullable},
      {"tunnels", text, "The tunnels that share its flows", FieldFlag::list},
      {"as_path", integer, "Of one of the learned routes", FieldFlag::list | FieldFlag::nullable},
      {"med", integer, "Of the learned routes", FieldFlag::nullable},
      {"is_withdrawn", boolean,
       "Whether each of its tunnels is down or has a silent device, and has BGP or a "
       "route_priority"}};
  return {.name = "routes",
          .method = "GET",
          .summary = "Show the route that is in use for each prefix",
          .access = OperationAccess::tenant,
          .handler = get_network_routes,
          .parameters = {{"prefix", text, "Only the routes that overlap this prefix or address",
                          FieldFlag::none, "PREFIX"}},
          .result = {make_object_spec("routes", "In order of address", FieldFlag::list, route),
                     {"has_more_routes", boolean,
                      fmt::format("Whether routes beyond {} are omitted", max_listed_route_count)}},
          .example = "acme/prod --prefix 10.1.0.7"};
}

}  // namespace ipsecgw
