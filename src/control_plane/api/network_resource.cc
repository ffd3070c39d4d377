#include "control_plane/api/network_resource.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using Network = proto::NetworkRecord;
using enum FieldFlag;

constexpr Vni max_vni = (1U << 24U) - 1;
constexpr std::uint16_t default_vtep_port = 4789;
// With IPv6 prefixes and VTEPs the record has 620 KB, which fits Transaction::max_byte_count.
constexpr std::size_t max_route_count = 10'000;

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

// The gateway sends to a VTEP in the provider's network and trusts VXLAN from it, so a tenant can
// only choose among those that an operator has put in the network's routes.
void check_vteps_are_known(const Network& network, FieldInput& input) {
  input.depends_on_current_record = true;
  std::set<Endpoint> known_vteps;
  for (const auto& route : static_cast<const Network&>(*input.current_record).routes()) {
    known_vteps.insert(to_endpoint(route.vtep()));
  }
  for (int index = 0; index < network.routes_size(); ++index) {
    const Endpoint vtep = to_endpoint(network.routes(index).vtep());
    if (known_vteps.contains(vtep)) continue;
    return input.body.reject_field(
        fmt::format("routes[{}].vtep", index),
        fmt::format("{} is not a VTEP of this network, and only an operator can add one",
                    vtep.to_string()));
  }
}

void set_routes(Network& network, std::vector<proto::VxlanRoute> routes, FieldInput& input) {
  std::set<IpPrefix> prefixes;
  for (proto::VxlanRoute& route : routes) {
    const IpPrefix prefix = to_ip_prefix(route.prefix());
    if (!prefixes.insert(prefix).second) {
      return input.body.reject_field(
          fmt::format("routes[{}].prefix", network.routes_size()),
          fmt::format("an earlier route also has {}", prefix.to_string()));
    }
    *network.add_routes() = std::move(route);
  }
  if (!input.principal.is_operator()) check_vteps_are_known(network, input);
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

void add_settings(FieldTable<Network>& fields) {
  fields.add_setting({"vni", FieldType::integer, "VXLAN network identifier, unique in the cluster",
                      required | immutable | filter},
                     "vni", IntegerParser<Vni>{1, max_vni}, set_vni, &Network::vni);
  fields.add_list_setting(
      make_object_spec(
          "routes", "Routes with distinct prefixes. The longest match applies", required,
          {{"prefix", FieldType::text, "Addresses in the network", required, "PREFIX"},
           {"vtep", FieldType::text, "VXLAN endpoint of these addresses, optionally with :PORT",
            required, "ADDRESS"},
           {"router_mac", FieldType::text, "Destination of the frames sent to that endpoint",
            required, "MAC"}}),
      "routes", {1, max_route_count}, read_route, set_routes, describe_routes);
  fields.add_setting(
      {"frontend_group", FieldType::text, "Front ends that carry its traffic", immutable | filter,
       "NAME", "default"},
      "frontend_group", parse_resource_name,
      [](Network& network, const std::string& group) { network.set_frontend_group(group); },
      &Network::frontend_group);
}

void add_status_fields(FieldTable<Network>& fields) {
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

RecordMessage* begin_creation(proto::AdminRequest& request, const QualifiedName& name,
                              RandomSource& /*random*/) {
  return set_resource_name(request.mutable_create_network(), name);
}

UpdateDraft begin_update(proto::AdminRequest& request, const RecordMessage& current_record) {
  const auto& network = static_cast<const Network&>(current_record);
  proto::UpdateNetworkRequest& update = *request.mutable_update_network();
  return {set_resource_name(update.mutable_network(), {network.tenant(), network.name()}),
          update.mutable_paths()};
}

void request_deletion(proto::AdminRequest& request, const QualifiedName& name) {
  set_resource_name(request.mutable_delete_network(), name);
}

}  // namespace

ResourceType make_network_type() {
  FieldTable<Network> fields;
  add_settings(fields);
  add_status_fields(fields);
  const std::string next_hop = " \\\n    --vtep 198.51.100.2 --router-mac 02:00:00:00:00:02";
  return {.noun = "network",
          .summary = "a tenant network that the gateway reaches by VXLAN",
          .fields = fields.get_fields(),
          .source = make_table_source(&ClusterState::networks, &ClusterState::get_networks_by_name),
          .begin_creation = begin_creation,
          .begin_update = begin_update,
          .request_deletion = request_deletion,
          .lifecycle_access = OperationAccess::operator_only,
          .columns = {"vni", "routes"},
          .example_name = "acme/prod",
          .creation_example = "--vni 100 --prefix 10.2.0.0/24" + next_hop,
          .update_example = "--prefix 10.2.0.0/24,10.3.0.0/24" + next_hop};
}

}  // namespace ipsecgw
