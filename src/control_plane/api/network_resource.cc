#include "control_plane/api/network_resource.h"

#include "control_plane/api/api_call.h"
#include "control_plane/api/fields/bgp_fields.h"
#include "control_plane/api/fields/prefix_lists.h"
#include "control_plane/api/fields/routing_fields.h"
#include "control_plane/api/route_actions.h"
#include "control_plane/api/route_count_response.h"
#include "control_plane/catalog/route_changes.h"
#include "control_plane/ike/network_selectors.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using Network = proto::NetworkRecord;
using enum FieldFlag;

constexpr Vni max_vni = (1U << 24U) - 1;
constexpr std::uint16_t default_vtep_port = 4789;
constexpr ListSizeRange route_count_range{1, max_route_count};
constexpr ListSizeRange selector_count_range{0, 64};

Expected<Endpoint> parse_vtep(std::string_view text) {
  const auto address = IpAddress::parse(text);
  const auto vtep = address ? Endpoint{*address, default_vtep_port} : Endpoint::parse(text);
  if (!vtep || vtep->port == 0 || vtep->address == vtep->address.fill_host_bits(0, false)) {
    return make_error(ErrorCode::invalid_argument,
                      "expected a host's IP address with an optional port, got {}",
                      quote_text(text));
  }
  return *vtep;
}

Expected<MacAddress> parse_unicast_mac(std::string_view text) {
  ASSIGN_OR_RETURN(const MacAddress address, MacAddress::parse(text));
  if (address == MacAddress{} || (address.bytes[0] & 1U) != 0) {
    return make_error(ErrorCode::invalid_argument, "{} is not a unicast MAC address",
                      address.to_string());
  }
  return address;
}

// The gateway's MAC address is locally administered, and a function of the VNI, so that a network
// that is created again needs no change in its routers.
void set_vni(Network& network, Vni vni) {
  MacAddress address{{0x02, 0x67}};
  write_big_endian(&address.bytes[2], vni);
  network.set_vni(vni);
  network.set_gateway_mac(to_proto(address));
}

proto::VxlanRoute read_route(FieldReader& reader) {
  proto::VxlanRoute route;
  *route.mutable_prefix() = to_proto(reader.read_required("prefix", IpPrefix::parse));
  *route.mutable_vtep() = to_proto(reader.read_required("vtep", parse_vtep));
  route.set_router_mac(to_proto(reader.read_required("router_mac", parse_unicast_mac)));
  return route;
}

RouteMessages encode_distinct_routes(std::vector<proto::VxlanRoute> routes, FieldReader& body) {
  RouteMessages messages;
  std::set<IpPrefix> prefixes;
  for (proto::VxlanRoute& route : routes) {
    const IpPrefix prefix = to_ip_prefix(route.prefix());
    if (!prefixes.insert(prefix).second) {
      body.reject_field(fmt::format("routes[{}].prefix", messages.size()),
                        fmt::format("an earlier route also has {}", prefix.to_string()));
      break;
    }
    messages.Add(std::move(route));
  }
  return messages;
}

void set_routes(Network& network, std::vector<proto::VxlanRoute> routes, FieldInput& input) {
  *network.mutable_routes() = encode_distinct_routes(std::move(routes), input.body);
  if (input.principal.is_operator()) return;
  input.depends_on_current_record = true;
  const Expected<void> status =
      check_vteps_are_known(network.routes(), static_cast<const Network&>(*input.current_record));
  if (!status) input.body.reject_field(status.error().field, status.error().message);
}

Json describe_routes(const Network& network) {
  Json routes = Json::array();
  for (const proto::VxlanRoute& route : network.routes()) {
    Json& json = routes.emplace_back();
    json["prefix"] = to_ip_prefix(route.prefix()).to_string();
    json["vtep"] = to_endpoint(route.vtep()).to_string();
    json["router_mac"] = to_mac_address(route.router_mac()).to_string();
  }
  return routes;
}

FieldSpec make_routes_spec() {
  return make_object_spec(
      "routes", "Routes with distinct prefixes. The longest match applies", required | list,
      {{"prefix", FieldType::text, "Addresses in the network", required, "PREFIX"},
       {"vtep", FieldType::text, "VXLAN endpoint of these addresses, optionally with :PORT",
        required, "ADDRESS"},
       {"router_mac", FieldType::text, "Destination of the frames sent to that endpoint", required,
        "MAC"}});
}

void add_settings(FieldTable<Network>& fields) {
  fields.add_setting({"vni", FieldType::integer, "VXLAN network identifier, unique in the cluster",
                      required | immutable | filter},
                     "vni", IntegerParser<Vni>{1, max_vni}, set_vni, &Network::vni);
  fields.add_list_setting(make_routes_spec(), "routes", route_count_range, read_route, set_routes,
                          describe_routes);
  fields.add_list_setting(
      {"selectors", FieldType::text,
       "What devices send through their tunnels. If empty, it follows the routes", none, "PREFIX",
       nullptr, "--selector"},
      "selectors", selector_count_range, IpPrefix::parse,
      [](Network& network, const std::vector<IpPrefix>& prefixes, FieldInput& input) {
        *network.mutable_selectors() = encode_disjoint_prefixes(prefixes, "selectors", input.body);
      },
      [](const Network& network) { return format_prefixes(network.selectors()); });
  fields.add_setting(
      {"frontend_group", FieldType::text, "Front ends that carry its traffic",
       operator_write | filter, "NAME", "default"},
      "frontend_group", parse_resource_name,
      [](Network& network, const std::string& group) { network.set_frontend_group(group); },
      &Network::frontend_group);
  fields.add_setting(
      {"is_suspended", FieldType::boolean,
       "Whether it carries no packet. The gateway sets it if the VNI last had another tenant",
       operator_write | filter, "", nullptr, "--suspended"},
      "is_suspended", parse_boolean, &Network::set_is_suspended, &Network::is_suspended);
}

void add_status_fields(FieldTable<Network>& fields) {
  fields.add_status(
      {"effective_selectors", FieldType::text, "The gateway's side of the traffic selectors", list},
      [](const Network& network) {
        Json prefixes = Json::array();
        for (const IpPrefix& prefix : ike::list_selector_prefixes(network)) {
          prefixes.push_back(prefix.to_string());
        }
        return prefixes;
      });
  fields.add_status(
      {"gateway_mac", FieldType::text, "The next hop toward the tunnels' remote prefixes"},
      [](const Network& network) { return to_mac_address(network.gateway_mac()).to_string(); });
  const auto add_endpoint_field = [&](const FieldSpec& spec, Json (*get_part)(const Endpoint&)) {
    fields.add_status(spec, [get_part](const Network& network, const ControllerContext& context) {
      const auto* group = context.state.frontend_groups.find_record(network.frontend_group());
      return group == nullptr ? Json() : get_part(to_endpoint(group->vxlan_endpoint()));
    });
  };
  add_endpoint_field({"vxlan_address", FieldType::text, "Where VTEPs send VXLAN", nullable},
                     [](const Endpoint& endpoint) { return Json(endpoint.address.to_string()); });
  add_endpoint_field({"vxlan_port", FieldType::integer, "The UDP port at vxlan_address", nullable},
                     [](const Endpoint& endpoint) { return Json(endpoint.port); });
}

RecordMessage* begin_network_creation(proto::AdminRequest& request, const QualifiedName& name,
                                      RandomSource& /*random*/) {
  request.mutable_create_network()->set_summarizes_host_routes(true);
  return set_resource_name(request.mutable_create_network(), name);
}

UpdateDraft begin_network_update(proto::AdminRequest& request,
                                 const RecordMessage& current_record) {
  const auto& network = static_cast<const Network&>(current_record);
  proto::UpdateNetworkRequest& update = *request.mutable_update_network();
  return {set_resource_name(update.mutable_network(), {network.tenant(), network.name()}),
          update.mutable_paths()};
}

void request_network_deletion(proto::AdminRequest& request, const QualifiedName& name) {
  set_resource_name(request.mutable_delete_network(), name);
}

Expected<void> submit_route_change(ApiCall& call, proto::ChangeRoutesRequest change) {
  set_resource_name(change.mutable_network(), call.resource);
  change.set_may_add_vteps(call.principal.is_operator());
  proto::AdminRequest request;
  *request.mutable_change_routes() = std::move(change);
  *request.mutable_audit_entry() = call.make_audit_entry("routes");
  return call.submit_change(std::move(request), send_route_count);
}

Expected<void> add_routes(ApiCall& call) {
  proto::ChangeRoutesRequest change;
  *change.mutable_added_routes() = encode_distinct_routes(
      read_bounded_list(call.body, "routes", route_count_range, read_route), call.body);
  return submit_route_change(call, std::move(change));
}

Expected<void> remove_routes(ApiCall& call) {
  proto::ChangeRoutesRequest change;
  for (const IpPrefix& prefix :
       read_bounded_list(call.body, "prefixes", route_count_range, IpPrefix::parse)) {
    *change.add_removed_prefixes() = to_proto(prefix);
  }
  return submit_route_change(call, std::move(change));
}

std::vector<ResourceAction> make_route_actions(const std::string& next_hop_example) {
  const FieldSpecs result{{"tenant", FieldType::text, "The network's tenant"},
                          {"name", FieldType::text, "The network's name"},
                          {"route_count", FieldType::integer, "Routes of the network"}};
  const std::string example = "acme/prod --prefix 10.2.1.7/32";
  return {{.name = "add-route",
           .method = "POST",
           .summary = "Add or replace the routes of the given prefixes, and keep the others",
           .access = OperationAccess::tenant,
           .handler = add_routes,
           .parameters = {make_routes_spec()},
           .result = result,
           .example = example + next_hop_example},
          {.name = "remove-route",
           .method = "POST",
           .summary = "Remove the routes of the given prefixes",
           .access = OperationAccess::tenant,
           .handler = remove_routes,
           .parameters = {{"prefixes", FieldType::text, "The prefix of a route", required | list,
                           "PREFIX", nullptr, "--prefix"}},
           .result = result,
           .example = example},
          make_network_routes_action()};
}

// Reads show the route edits, so that they follow every acknowledged change.
ResourceSource make_network_source() {
  ResourceSource source =
      make_table_source(&ClusterState::networks, &ClusterState::get_networks_by_name);
  source.find_record = [](const ClusterState& state, const QualifiedName& name) {
    const auto vni = state.get_networks_by_name().find(name);
    return vni == state.get_networks_by_name().end()
               ? nullptr
               : &state.find_edited_network(vni->second)->record;
  };
  source.get_condition = [](const ClusterState& state, const QualifiedName& name) {
    return state.get_edited_network_condition(state.get_networks_by_name().at(name));
  };
  return source;
}

}  // namespace

ResourceType make_network_type() {
  FieldTable<Network> fields;
  add_settings(fields);
  add_transit_field(fields);
  add_bgp_fields(fields);
  add_status_fields(fields);
  const std::string next_hop = " \\\n    --vtep 198.51.100.2 --router-mac 02:00:00:00:00:02";
  return {.noun = "network",
          .summary = "a tenant network that the gateway reaches by VXLAN",
          .fields = fields.get_fields(),
          .source = make_network_source(),
          .begin_creation = begin_network_creation,
          .begin_update = begin_network_update,
          .request_deletion = request_network_deletion,
          .actions = make_route_actions(next_hop),
          .lifecycle_access = OperationAccess::operator_only,
          .columns = {"vni", "routes"},
          .example_name = "acme/prod",
          .creation_example = "--vni 100 --prefix 10.2.0.0/24" + next_hop,
          .update_example = "--prefix 10.2.0.0/24,10.3.0.0/24" + next_hop};
}

}  // namespace ipsecgw
