#include "data_plane/frontend/frontend_config.h"

#include <absl/strings/ascii.h>

#include "data_plane/frontend/direct/steering_program_maps.h"
#include "data_plane/frontend/frontend_settings.h"
#include "data_plane/packet_io/packet_settings.h"
#include "shared/common/field_reader.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

// Other hosts are told these addresses, so a wildcard cannot work.
void reject_wildcard(FieldReader& reader, std::string_view name, const IpAddress& address) {
  if (is_unspecified(address)) {
    reader.reject_field(name,
                        fmt::format("expected a specific address, got {}", address.to_string()));
  }
}

std::optional<IpAddress> read_advertised_address(FieldReader& reader, std::string_view name) {
  const std::optional<IpAddress> address = reader.read_optional(name, IpAddress::parse);
  if (address) reject_wildcard(reader, name, *address);
  return address;
}

Endpoint read_edge_endpoint(FieldReader& reader, std::string_view name) {
  const Endpoint endpoint = reader.read_required(name, Endpoint::parse);
  reject_wildcard(reader, name, endpoint.address);
  if (endpoint.port == 0) reader.reject_field(name, "expected a port from 1 to 65535, got 0");
  return endpoint;
}

// The loopback interface takes one more.
static_assert(max_outside_interface_count < max_steering_interface_count);

// Where traffic can leave a machine, something must tell when it should.
void read_outside_fields(FieldReader& reader, FrontendConfig& config) {
  EdgeConfig& edge = config.edge;
  std::string_view interface_condition;
  std::string_view responder_condition;
  if (edge.has_virtual_addresses) {
    interface_condition = responder_condition = "keepalived";
  } else if (config.advertised_gateway_address || config.advertised_vxlan_address) {
    responder_condition = "BGP or a load balancer";
    // The address is then on the loopback interface.
    if (config.advertised_gateway_address == edge.nat_t_endpoint.address)
      interface_condition = "BGP";
  } else if (config.data_path == DataPath::direct) {
    responder_condition = "`data_path: direct`";
  } else if (config.data_path == DataPath::dpdk) {
    responder_condition = "`data_path: dpdk`";
  }
  for (const std::string_view name : {"peer_routers", "tenant_routers"}) {
    if (!reader.has_field(name)) continue;
    reader.reject_field(name,
                        "was replaced: delete it from the role file, and add `peer_responders` and "
                        "`tenant_responders`, hosts beyond those routers that answer ping");
  }
  edge.interface_names = read_outside_interfaces(reader, "frontend", interface_condition);
  edge.responders = read_responders(
      reader, {edge.nat_t_endpoint.address, edge.vxlan_endpoint.address}, responder_condition);
}

EdgeConfig read_edge_config(FieldReader& reader) {
  EdgeConfig edge{.ike_endpoint = read_edge_endpoint(reader, "ike_endpoint"),
                  .nat_t_endpoint = read_edge_endpoint(reader, "nat_t_endpoint"),
                  .vxlan_endpoint = read_edge_endpoint(reader, "vxlan_endpoint"),
                  .has_virtual_addresses =
                      reader.read_optional("virtual_addresses", parse_boolean).value_or(false),
                  .accepts_raw_esp = settings::raw_esp.read_value(reader)};
  // The sockets have SO_REUSEPORT, so binding would not report these conflicts.
  if (edge.nat_t_endpoint == edge.ike_endpoint) {
    reader.reject_field("nat_t_endpoint", "must differ from ike_endpoint");
  }
  if (edge.vxlan_endpoint == edge.ike_endpoint || edge.vxlan_endpoint == edge.nat_t_endpoint) {
    reader.reject_field("vxlan_endpoint", "must differ from ike_endpoint and nat_t_endpoint");
  }
  return edge;
}

void read_steering_threads(FieldReader& reader, FrontendConfig& config) {
  constexpr std::uint32_t max_thread_count = 64;
  config.steering_thread_count =
      reader.read_optional("steering_threads", IntegerParser<std::uint32_t>{1, max_thread_count})
          .value_or(1);
  config.steering_cores =
      reader.read_optional_list("steering_cores", IntegerParser<int>{0, max_core_index});
  const std::size_t further_count = config.steering_thread_count - 1;
  if (further_count != 0 && config.data_path != DataPath::dpdk) {
    reader.reject_field("steering_threads", "a value above 1 needs `data_path: dpdk`");
  } else if (!config.steering_cores.empty() && config.steering_cores.size() != further_count) {
    reader.reject_field(
        "steering_cores",
        fmt::format("expected one core for each of the {} steering threads after the first, got {}",
                    further_count, config.steering_cores.size()));
  }
}

// systemd sets the variable for a unit with StateDirectory=.
std::filesystem::path read_state_directory(FieldReader& reader) {
  const char* const unit_directory = secure_getenv("STATE_DIRECTORY");
  return reader.resolve_path(reader.read_optional("state_directory", parse_string)
                                 .value_or(unit_directory != nullptr ? unit_directory : "."));
}

}  // namespace

Expected<FrontendConfig> read_frontend_config(FieldReader& reader) {
  ASSIGN_OR_RETURN(MemberConfig member, read_member_config(reader));
  FrontendConfig config{
      .member = std::move(member),
      .address = reader.read_required("address", IpAddress::parse),
      .control_endpoint = reader.read_optional("control_endpoint", Endpoint::parse),
      .siblings = reader.has_field("siblings") ? reader.read_list("siblings", Endpoint::parse)
                                               : std::vector<Endpoint>(),
      .group =
          absl::AsciiStrToLower(reader.read_optional("group", parse_string).value_or("default")),
      .data_path = settings::data_path.read_value(reader),
      .uses_xdp_steering = settings::xdp_steering.read_value(reader),
      .batch_interval = settings::batch_interval.read_value(reader),
      .forwarder_core =
          reader.read_optional("forwarder_core", IntegerParser<int>{0, max_core_index}),
      .mtu = reader.read_optional("mtu", IntegerParser<std::size_t>{min_link_mtu, max_link_mtu})
                 .value_or(default_link_mtu),
      .underlay_mtu = settings::underlay_mtu.read_value(reader),
      .edge = read_edge_config(reader),
      .capacity = read_capacity_override(reader),
      .link = read_link_settings(reader),
      .advertised_gateway_address = read_advertised_address(reader, "advertised_gateway_address"),
      .advertised_vxlan_address = read_advertised_address(reader, "advertised_vxlan_address")};
  reject_wildcard(reader, "address", config.address);
  read_outside_fields(reader, config);
  config.dpdk = read_dpdk_config(reader, config.data_path);
  read_steering_threads(reader, config);
  config.state_directory = read_state_directory(reader);
  RETURN_IF_ERROR(reader.get_status());
  return config;
}

}  // namespace ipsecgw
