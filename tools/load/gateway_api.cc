#include "load/gateway_api.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "peer/bgp_router.h"
#include "shared/common/field_reader.h"
#include "shared/packet/mtu_limits.h"

namespace ipsecgw::load {
namespace {

using Json = nlohmann::json;

constexpr std::string_view tunnel_name_prefix = "tunnel-";
constexpr std::size_t max_nodes_per_drain_request = 60;

std::string get_network_name(std::size_t index) { return fmt::format("network-{}", index); }
std::string get_tunnel_name(peer::TunnelId id) {
  return fmt::format("{}{}", tunnel_name_prefix, id);
}

// Returns a default value if the field is absent or null.
template <typename T = std::string>
T get_field(const Json& object, std::string_view name) {
  const auto field = object.find(name);
  return field == object.end() || field->is_null() ? T() : field->get<T>();
}

// Returns the oldest session first.
Json::array_t sort_sessions(Json sessions) {
  Json::array_t sorted = std::move(sessions.get_ref<Json::array_t&>());
  std::ranges::stable_sort(sorted, [](const Json& left, const Json& right) {
    return left.at("start_time") < right.at("start_time");
  });
  return sorted;
}

std::optional<CapacityModel> read_capacity_model(const Json& object) {
  if (object.is_null()) return std::nullopt;
  proto::CostModel model;
  model.set_cpu_share(get_field<float>(object, "cpu_share"));
  for (const Json& item : get_field<Json>(object, "costs")) {
    proto::EspCipher cipher{};
    proto::EspCipher_Parse(get_field(item, "cipher"), &cipher);
    proto::CipherCost& cost = *model.add_costs();
    cost.set_cipher(cipher);
    cost.set_nanoseconds_per_packet(get_field<float>(item, "nanoseconds_per_packet"));
    cost.set_nanoseconds_per_byte(get_field<float>(item, "nanoseconds_per_byte"));
  }
  return CapacityModel(model);
}

}  // namespace

template <typename Request>
std::invoke_result_t<Request, ApiClient&> GatewayApi::send_request(Request request) {
  std::unique_ptr<ApiClient> client;
  idle_clients_.access_value([&](auto& clients) {
    if (clients.empty()) return;
    client = std::move(clients.back());
    clients.pop_back();
  });
  if (!client) {
    ApiClientConfig config = config_;
    std::swap(config.endpoints.front(),
              config.endpoints[client_count_++ % config.endpoints.size()]);
    ASSIGN_OR_RETURN(client, ApiClient::create(config));
  }
  auto result = request(*client);
  idle_clients_.access_value([&](auto& clients) { clients.push_back(std::move(client)); });
  return result;
}

Expected<Json> GatewayApi::get_resource(std::string_view path) {
  return send_request([&](ApiClient& client) { return client.get_resource(path); });
}

Expected<Json> GatewayApi::list_resources(std::string_view path) {
  return send_request([&](ApiClient& client) { return client.list_resources(path); });
}

Expected<Json> GatewayApi::list_current_tunnels(std::string_view fields,
                                                std::string_view query) const {
  ApiClientConfig config = config_;
  config.check_stale_response = []() -> Expected<void> {
    return make_error(ErrorCode::unavailable, "the controllers have only stale data");
  };
  ASSIGN_OR_RETURN(const auto client, ApiClient::create(config));
  Expected<Json> tunnels =
      client->list_resources(fmt::format("/v1/tunnels?fields=tenant,name,{}{}", fields, query));
  // Benchmarks also drive releases that lack these parameters.
  if (!tunnels && tunnels.error().code == ErrorCode::invalid_argument)
    tunnels = client->list_resources("/v1/tunnels");
  const auto has_laptops = [this](const auto& network) { return is_laptop(network.tunnel_ids[0]); };
  if (!tunnels || std::ranges::none_of(plan_.networks, has_laptops)) return tunnels;
  ASSIGN_OR_RETURN(Json sessions,
                   client->list_resources(fmt::format(
                       "/v1/sessions?fields=tenant,user,start_time,{}{}", fields, query)));
  for (Json& session : sort_sessions(std::move(sessions))) tunnels->push_back(std::move(session));
  return tunnels;
}

Expected<void> GatewayApi::visit_tunnels(
    const Json& items, std::string_view name_field,
    const std::function<void(peer::TunnelId, const Json&)>& visit) const {
  for (const Json& item : items) {
    std::string name = get_field(item, "user");
    if (name.empty()) name = get_field(item, name_field);
    if (!get_field(item, "tenant").starts_with(tenant_prefix_) ||
        !name.starts_with(tunnel_name_prefix)) {
      continue;
    }
    ASSIGN_OR_RETURN(const std::uint64_t id, parse_integer(name.substr(tunnel_name_prefix.size()),
                                                           0, plan_.tunnels.size() - 1));
    visit(static_cast<peer::TunnelId>(id), item);
  }
  return {};
}

Expected<Json> GatewayApi::post_resource(std::string_view path, const Json& body) {
  return send_request([&](ApiClient& client) { return client.post_resource(path, body); });
}

Expected<void> GatewayApi::delete_resource(std::string_view path) {
  Expected<void> result =
      send_request([&](ApiClient& client) { return client.delete_resource(path); });
  if (!result && result.error().code == ErrorCode::not_found) return {};
  return result;
}

std::string GatewayApi::get_tenant_path(std::string_view name) const {
  return fmt::format("/v1/tenants/{}{}", tenant_prefix_, name);
}

std::string GatewayApi::get_tenant_path(std::size_t tenant_index) const {
  return get_tenant_path(std::to_string(tenant_index));
}

std::string GatewayApi::get_list_path(peer::TunnelId id, std::string_view kind) const {
  return fmt::format(
      "{}/{}", get_tenant_path(plan_.networks[plan_.tunnels[id].network_index].tenant_index), kind);
}

Expected<std::string> GatewayApi::find_tunnel_path(peer::TunnelId id) {
  if (!is_laptop(id)) return get_list_path(id, "tunnels/") + get_tunnel_name(id);
  ASSIGN_OR_RETURN(Json sessions,
                   list_resources(get_list_path(id, "sessions?user=") + get_tunnel_name(id)));
  if (sessions.empty()) return make_error(ErrorCode::not_found, "tunnel-{} has no session", id);
  return get_list_path(id, "sessions/") +
         get_field(sort_sessions(std::move(sessions)).back(), "name");
}

Expected<peer::GatewayEndpoints> GatewayApi::get_gateway_endpoints() {
  ASSIGN_OR_RETURN(const Json cluster, get_resource("/v1/cluster"));
  for (const Json& group : get_field<Json>(cluster, "frontend_groups")) {
    if (get_field(group, "name") != frontend_group_) continue;
    peer::GatewayEndpoints endpoints;
    ASSIGN_OR_RETURN(endpoints.ike, Endpoint::parse(get_field(group, "ike_endpoint")));
    ASSIGN_OR_RETURN(endpoints.nat_t, Endpoint::parse(get_field(group, "nat_t_endpoint")));
    ASSIGN_OR_RETURN(endpoints.vxlan, Endpoint::parse(get_field(group, "vxlan_endpoint")));
    return endpoints;
  }
  return make_error(ErrorCode::not_found, "the cluster has no front-end group named '{}'",
                    frontend_group_);
}

Expected<std::vector<NodeStatus>> GatewayApi::list_nodes() {
  ASSIGN_OR_RETURN(const Json items, list_resources("/v1/nodes"));
  std::vector<NodeStatus> nodes;
  for (const Json& item : items) {
    const Json capacity = get_field<Json>(item, "capacity");
    nodes.push_back({.name = get_field(item, "name"),
                     .is_active = get_field(item, "state") == "active",
                     .is_drained = get_field<bool>(item, "is_drained"),
                     .capacity = {get_field<std::uint64_t>(capacity, "rate"),
                                  get_field<std::uint64_t>(capacity, "packet_rate")},
                     .worker_count = get_field<std::uint64_t>(item, "worker_count"),
                     .worker_model = read_capacity_model(get_field<Json>(item, "cost_model"))});
  }
  return nodes;
}

Expected<std::vector<LocalProcess>> GatewayApi::list_active_nodes() {
  ASSIGN_OR_RETURN(const std::vector<NodeStatus> nodes, list_nodes());
  std::vector<LocalProcess> processes;
  for (const NodeStatus& node : nodes) {
    if (node.is_active) processes.push_back({node.name, ProcessRole::node});
  }
  return processes;
}

Expected<void> GatewayApi::check_readiness(std::set<std::string> member_names) {
  ASSIGN_OR_RETURN(const std::vector<NodeStatus> nodes, list_nodes());
  for (const NodeStatus& node : nodes) {
    if (node.is_active) member_names.erase(node.name);
  }
  ASSIGN_OR_RETURN(const Json cluster, get_resource("/v1/cluster"));
  for (const char* role : {"controllers", "frontends"}) {
    for (const Json& member : get_field<Json>(cluster, role)) {
      member_names.erase(get_field(member, "name"));
    }
  }
  const auto reasons = get_field<std::vector<std::string>>(cluster, "unready_reasons");
  if (!reasons.empty()) return make_error(ErrorCode::unavailable, "{}", reasons.front());
  if (member_names.empty()) return {};
  return make_error(ErrorCode::unavailable, "{} is not an active member", *member_names.begin());
}

Expected<void> GatewayApi::set_nodes_draining(std::span<const std::string> names,
                                              bool is_draining) {
  while (!names.empty()) {
    const std::size_t count = std::min(names.size(), max_nodes_per_drain_request);
    RETURN_IF_ERROR(post_resource(is_draining ? "/v1/nodes/drain" : "/v1/nodes/undrain",
                                  {{"nodes", names.first(count)}}));
    names = names.subspan(count);
  }
  return {};
}

Expected<void> GatewayApi::create_tenant(std::size_t tenant_index) {
  Json body{{"name", fmt::format("{}{}", tenant_prefix_, tenant_index)}};
  if (const auto entry = plan_.tenant_commitments.find(tenant_index);
      entry != plan_.tenant_commitments.end()) {
    body["committed_rate"] = entry->second.bits_per_second;
    body["committed_packet_rate"] = entry->second.packets_per_second;
  }
  RETURN_IF_ERROR(post_resource("/v1/tenants", body));
  return {};
}

Expected<MacAddress> GatewayApi::create_network(std::size_t network_index,
                                                std::span<const Endpoint> vteps) {
  const scenario::PlannedNetwork& planned = plan_.networks[network_index];
  const std::string name = get_network_name(network_index);
  Json body{{"name", name}, {"vni", planned.network.vni}, {"frontend_group", frontend_group_}};
  for (std::size_t index = 0; index < vteps.size(); ++index) {
    const peer::TunnelId id = plan_.hosts[planned.host_indices[index]].tunnel_ids.front();
    const IpPrefix prefix = index == 0
                                ? planned.network.prefix
                                : IpPrefix{plan_.tunnels[id].config.get_tenant_host_address(), 32};
    body["routes"].push_back({{"prefix", prefix.to_string()},
                              {"vtep", vteps[index].to_string()},
                              {"router_mac", planned.network.router_mac.to_string()}});
  }
  const peer::TunnelId first_id = planned.tunnel_ids.front();
  ASSIGN_OR_RETURN(const Json network, post_resource(get_list_path(first_id, "networks"), body));
  if (is_laptop(first_id)) {
    const peer::TunnelConfig& config = plan_.tunnels[first_id].config;
    body = make_policy_fields(config);
    body.update({{"name", name}, {"address_pools", Json::array({config.peer_prefix.to_string()})}});
    ASSIGN_OR_RETURN(const Json endpoint,
                     post_resource(get_list_path(first_id, "endpoints"), body));
    endpoint_gateway_ids_.access_value(
        [&](auto& ids) { ids[network_index] = get_field(endpoint, "gateway_id"); });
  }
  return MacAddress::parse(get_field(network, "gateway_mac"));
}

Json GatewayApi::make_policy_fields(const peer::TunnelConfig& config) const {
  const peer::SaLifetimes lifetimes = config.profile.get_gateway_lifetimes();
  Json body{{"committed_rate", config.commitment.bits_per_second},
            {"committed_packet_rate", config.commitment.packets_per_second},
            {"child_lifetime", std::chrono::ceil<std::chrono::seconds>(lifetimes.child).count()},
            {"ike_lifetime", std::chrono::ceil<std::chrono::seconds>(lifetimes.ike).count()}};
  if (config.shape.get_max_size() > default_tunnel_mtu) body["mtu"] = "unlimited";
  // The commitment is charged for the costliest allowed cipher.
  if (!allows_default_ciphers_) {
    body["esp_ciphers"] = Json::array({ike::to_string(config.profile.esp_cipher)});
    body["esp_hashes"] = Json::array({ike::to_string(config.profile.esp_hash)});
  }
  return body;
}

Expected<peer::Credentials> GatewayApi::create_tunnel(peer::TunnelId id) {
  const std::size_t network_index = plan_.tunnels[id].network_index;
  const peer::TunnelConfig& config = plan_.tunnels[id].config;
  SecureRandom random;
  const std::string secret = Id128<struct PskTag>::generate(random).to_string();
  if (is_laptop(id)) {
    RETURN_IF_ERROR(post_resource(get_list_path(id, "users"),
                                  {{"name", get_tunnel_name(id)},
                                   {"networks", Json::array({get_network_name(network_index)})},
                                   {"password", secret}}));
    return peer::Credentials{
        endpoint_gateway_ids_.access_value([&](auto& ids) { return ids.at(network_index); }),
        secret};
  }
  Json body = make_policy_fields(config);
  body.update({{"name", get_tunnel_name(id)},
               {"network", get_network_name(network_index)},
               {"peer_id", config.peer_id},
               {"psk", secret}});
  if (config.kind == peer::DeviceKind::bgp_router) {
    body.update(
        {{"inside_addresses", Json::array({fmt::format("{}/30", peer::gateway_inside_address)})},
         {"bgp_peer_as", peer::device_as_number},
         {"bgp_max_prefixes", config.bgp_prefix_count}});
  } else {
    body["remote_prefixes"] = Json::array({config.peer_prefix.to_string()});
  }
  ASSIGN_OR_RETURN(const Json tunnel, post_resource(get_list_path(id, "tunnels"), body));
  return peer::Credentials{get_field(tunnel, "gateway_id"), secret};
}

Expected<std::string> GatewayApi::create_unconnected_tunnel() {
  const std::size_t number = unconnected_tunnel_count_++;
  const std::string name = fmt::format("unconnected-{}", number);
  const IpPrefix prefix{peer::add_to_ipv4_address(IpAddress::parse("198.18.0.0").value(), number),
                        32};
  RETURN_IF_ERROR(post_resource(get_list_path(0, "tunnels"),
                                {{"name", name},
                                 {"network", get_network_name(0)},
                                 {"peer_id", name + ".load.example"},
                                 {"remote_prefixes", Json::array({prefix.to_string()})},
                                 {"committed_rate", "100 kbit/s"}}));
  return name;
}

Expected<void> GatewayApi::delete_unconnected_tunnel(std::string_view name) {
  return delete_resource(get_list_path(0, "tunnels/") + std::string(name));
}

std::vector<std::string> GatewayApi::make_filtered_list_paths(std::string_view node_name) const {
  std::vector<std::string> paths;
  for (const bool lists_laptops : {false, true}) {
    const scenario::PlannedNetwork& network =
        *std::ranges::max_element(plan_.networks, {}, [&](const scenario::PlannedNetwork& other) {
          return is_laptop(other.tunnel_ids.front()) == lists_laptops ? other.tunnel_ids.size() : 0;
        });
    const peer::TunnelId id = network.tunnel_ids.back();
    if (is_laptop(id) != lists_laptops) continue;
    const std::string kind = lists_laptops ? "sessions" : "tunnels";
    for (const std::string& filter :
         {std::string("state=up"), std::string("state=down,recovering"),
          std::string("state=up&count=true&limit=1"), fmt::format("node={}", node_name),
          "network=" + get_network_name(plan_.tunnels[id].network_index),
          (lists_laptops ? "user=" : "peer_id=") + plan_.tunnels[id].config.peer_id,
          "search=" + get_tunnel_name(id)}) {
      paths.push_back(fmt::format("/v1/{}?{}", kind, filter));
      paths.push_back(fmt::format("{}?{}", get_list_path(id, kind), filter));
    }
    if (lists_laptops) paths.push_back(get_list_path(id, "users?search=") + get_tunnel_name(id));
  }
  return paths;
}

Expected<std::vector<Duration>> GatewayApi::time_list_pages(std::string_view path) {
  return send_request([&](ApiClient& client) -> Expected<std::vector<Duration>> {
    RETURN_IF_ERROR(client.get_resource("/v1/identity"));  // The first page has no TLS handshake.
    const bool has_limit = path.find("limit=") != std::string_view::npos;
    const std::string first_page = std::string(path) + (has_limit ? "" : "&limit=1000");
    std::vector<Duration> times;
    for (std::string page_path = first_page;;) {
      const TimePoint start_time = Clock::now();
      ASSIGN_OR_RETURN(const Json page, client.get_resource(page_path));
      times.push_back(Clock::now() - start_time);
      const std::string token = get_field(page, "next_page_token");
      if (token.empty() || has_limit) return times;
      page_path = first_page + "&page_token=" + encode_url_component(token);
    }
  });
}

Expected<void> GatewayApi::create_empty_tenant(std::string_view name) {
  RETURN_IF_ERROR(post_resource("/v1/tenants", {{"name", tenant_prefix_ + std::string(name)}}));
  return {};
}

Expected<bool> GatewayApi::has_empty_tenant(std::string_view name) {
  const Expected<Json> tenant = get_resource(get_tenant_path(name));
  if (tenant || tenant.error().code == ErrorCode::not_found) return tenant.has_value();
  return make_unexpected(tenant.error());
}

Expected<void> GatewayApi::delete_empty_tenant(std::string_view name) {
  return delete_resource(get_tenant_path(name));
}

Expected<void> GatewayApi::delete_tenant(std::size_t tenant_index) {
  return delete_resource(get_tenant_path(tenant_index));
}

Expected<void> GatewayApi::delete_network(std::size_t network_index) {
  const peer::TunnelId id = plan_.networks[network_index].tunnel_ids.front();
  const std::string name = get_network_name(network_index);
  if (is_laptop(id)) RETURN_IF_ERROR(delete_resource(get_list_path(id, "endpoints/") + name));
  return delete_resource(get_list_path(id, "networks/") + name);
}

Expected<void> GatewayApi::delete_tunnel(peer::TunnelId id) {
  return delete_resource(get_list_path(id, is_laptop(id) ? "users/" : "tunnels/") +
                         get_tunnel_name(id));
}

Expected<std::vector<std::string>> GatewayApi::list_tunnel_nodes(
    const std::vector<std::string>& node_names) {
  const std::string query =
      node_names.empty() ? "" : fmt::format("&node={}", fmt::join(node_names, ","));
  ASSIGN_OR_RETURN(const Json tunnels, list_current_tunnels("node", query));
  std::vector<std::string> nodes(plan_.tunnels.size());
  RETURN_IF_ERROR(visit_tunnels(tunnels, "name", [&](peer::TunnelId id, const Json& tunnel) {
    nodes[id] = get_field(tunnel, "node");
  }));
  return nodes;
}

Expected<std::vector<std::string>> GatewayApi::list_up_tunnel_nodes() {
  ASSIGN_OR_RETURN(const Json tunnels, list_current_tunnels("node,state"));
  std::vector<std::string> nodes(plan_.tunnels.size());
  RETURN_IF_ERROR(visit_tunnels(tunnels, "name", [&](peer::TunnelId id, const Json& tunnel) {
    if (get_field(tunnel, "state") == "up") nodes[id] = get_field(tunnel, "node");
  }));
  return nodes;
}

Expected<std::vector<std::uint64_t>> GatewayApi::list_usage() {
  ASSIGN_OR_RETURN(const Json records, list_resources("/v1/usage"));
  std::vector<std::uint64_t> counts(plan_.tunnels.size());
  RETURN_IF_ERROR(visit_tunnels(records, "tunnel", [&](peer::TunnelId id, const Json& record) {
    counts[id] += get_field<std::uint64_t>(record, "inbound_packets") +
                  get_field<std::uint64_t>(record, "outbound_packets");
  }));
  return counts;
}

Expected<std::set<IpPrefix>> GatewayApi::list_learned_prefixes(peer::TunnelId id) {
  ASSIGN_OR_RETURN(const std::string path, find_tunnel_path(id));
  ASSIGN_OR_RETURN(const Json routes, get_resource(path + "/routes"));
  std::set<IpPrefix> prefixes;
  if (get_field(routes, "bgp_state") != "established") return prefixes;
  for (const Json& route : routes.at("learned")) {
    ASSIGN_OR_RETURN(const IpPrefix prefix, IpPrefix::parse(get_field(route, "prefix")));
    if (get_field<bool>(route, "is_selected")) prefixes.insert(prefix);
  }
  return prefixes;
}

Expected<std::string> GatewayApi::get_tunnel_node(peer::TunnelId id) {
  ASSIGN_OR_RETURN(const std::string path, find_tunnel_path(id));
  ASSIGN_OR_RETURN(const Json tunnel, get_resource(path));
  return get_field(tunnel, "node");
}

Expected<std::string> GatewayApi::move_tunnel(peer::TunnelId id,
                                              const std::optional<std::string>& target_node) {
  Json body = Json::object();
  if (target_node) body["to"] = *target_node;
  ASSIGN_OR_RETURN(const std::string path, find_tunnel_path(id));
  ASSIGN_OR_RETURN(const Json tunnel, post_resource(path + "/move", body));
  return get_field(tunnel, "node");
}

}  // namespace ipsecgw::load
