// The ipsecgw-bench command, which the harness in bench/ runs.
#include <CLI/CLI.hpp>

#include "bench/traffic_run.h"
#include "load/report.h"
#include "shared/common/field_reader.h"
#include "shared/common/file.h"

namespace ipsecgw::bench {
namespace {

constexpr IntegerParser<int> parse_interface_index{1};

std::pair<std::string, int> read_node_interface(FieldReader& reader) {
  return {reader.read_required("node", parse_string),
          reader.read_required("interface", parse_interface_index)};
}

LinkOptions read_link(FieldReader& reader) {
  return {reader.read_required("network", EnumParser<NetworkKind>{{"peer", "tenant", "internal"}}),
          reader.read_optional("mac_address", MacAddress::parse)};
}

BypassOptions read_bypass_options(FieldReader& reader) {
  constexpr IntegerParser<std::size_t> parse_frame_count{256};
  const auto read_file = reader.bind_path(read_text_file);
  return {.network = {.socket_path = reader.read_required("socket_path", parse_string),
                      .links = reader.read_list("links", read_link),
                      .max_queued_frame_count =
                          reader.read_required("max_queued_frame_count", parse_frame_count),
                      .max_in_flight_count =
                          reader.read_required("max_in_flight_count", parse_frame_count),
                      .cores = reader.read_list("cores", IntegerParser<int>{0, CPU_SETSIZE - 1})},
          .packet_count = reader.read_required("packet_count", parse_frame_count),
          .api = {.endpoints = reader.read_optional_list("api_endpoints", parse_string),
                  .token = reader.read_optional("api_token", parse_string).value_or(""),
                  .ca_certificate = reader.read_optional("api_ca_file", read_file).value_or("")}};
}

Expected<TrafficOptions> load_options(const std::string& path) {
  ASSIGN_OR_RETURN(FieldReader reader, FieldReader::load_yaml_file(path));
  const IpAddress gateway_address = reader.read_required("gateway_address", IpAddress::parse);
  TrafficOptions options{
      .gateway_kind = reader.read_required(
          "gateway_kind", EnumParser<GatewayKind>{{"ipsecgw", "ike", "static_keys"}}),
      .seed = reader.read_required("seed", IntegerParser<std::uint64_t>()),
      .gateway = {.ike = {gateway_address, ike_port},
                  .nat_t = {gateway_address, nat_t_port},
                  .vxlan = {reader.read_required("vxlan_address", IpAddress::parse), vxlan_port}},
      .wiring = {.gateway_mac = reader.read_required("gateway_mac", MacAddress::parse),
                 .router_mac = reader.read_required("router_mac", MacAddress::parse)},
      .bypass = reader.read_optional("bypass", read_bypass_options)};
  if (!options.bypass) {
    options.state_directory = reader.read_required("state_directory", parse_string);
    Wiring& wiring = options.wiring;
    wiring.network_namespace = reader.read_required("network_namespace", parse_string);
    wiring.peer_interface = reader.read_required("peer_interface", parse_interface_index);
    wiring.tenant_interface = reader.read_required("tenant_interface", parse_interface_index);
    const auto node_interfaces = reader.read_optional_list("node_interfaces", read_node_interface);
    options.node_interfaces = {node_interfaces.begin(), node_interfaces.end()};
  }
  RETURN_IF_ERROR(reader.finish_reading());
  return options;
}

Expected<void> run_command(const std::string& scenario_path, const std::string& options_path) {
  ASSIGN_OR_RETURN(FieldReader reader, FieldReader::load_yaml_file(scenario_path));
  ASSIGN_OR_RETURN(const scenario::Scenario scenario,
                   scenario::read_scenario(reader, load::get_figure_names()));
  ASSIGN_OR_RETURN(const TrafficOptions options, load_options(options_path));
  return run_traffic(scenario, options);
}

}  // namespace
}  // namespace ipsecgw::bench

int main(int argc, char** argv) {
  CLI::App app("Sends a scenario's traffic over Ethernet links, as scripts/bench.sh directs",
               "ipsecgw-bench");
  std::string scenario_path;
  std::string options_path;
  app.add_option("scenario", scenario_path, "Scenario file")->required();
  app.add_option("options", options_path, "File that describes the gateway and its links")
      ->required();
  CLI11_PARSE(app, argc, argv);
  const ipsecgw::Expected<void> result = ipsecgw::bench::run_command(scenario_path, options_path);
  if (!result) fmt::print(stderr, "error: {}\n", result.error().to_string());
  return result ? EXIT_SUCCESS : EXIT_FAILURE;
}
