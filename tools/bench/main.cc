// The ipsecgw-bench command, which the harness in bench/ runs.
#include <CLI/CLI.hpp>

#include "bench/traffic_run.h"
#include "load/report.h"
#include "shared/common/field_reader.h"

namespace ipsecgw::bench {
namespace {

constexpr IntegerParser<int> parse_interface_index{1};

std::pair<std::string, int> read_node_interface(FieldReader& reader) {
  return {reader.read_required("node", parse_string),
          reader.read_required("interface", parse_interface_index)};
}

Expected<TrafficOptions> load_options(const std::string& path) {
  ASSIGN_OR_RETURN(FieldReader reader, FieldReader::load_yaml_file(path));
  const IpAddress gateway_address = reader.read_required("gateway_address", IpAddress::parse);
  TrafficOptions options{
      .gateway_kind = reader.read_required(
          "gateway_kind", EnumParser<GatewayKind>{{"ipsecgw", "ike", "static_keys"}}),
      .state_directory = reader.read_required("state_directory", parse_string),
      .seed = reader.read_required("seed", IntegerParser<std::uint64_t>()),
      .gateway = {.ike = {gateway_address, ike_port},
                  .nat_t = {gateway_address, nat_t_port},
                  .vxlan = {reader.read_required("vxlan_address", IpAddress::parse), vxlan_port}},
      .wiring = {
          .network_namespace = reader.read_required("network_namespace", parse_string),
          .peer_interface = reader.read_required("peer_interface", parse_interface_index),
          .tenant_interface = reader.read_required("tenant_interface", parse_interface_index),
          .gateway_mac = reader.read_required("gateway_mac", MacAddress::parse),
          .router_mac = reader.read_required("router_mac", MacAddress::parse)}};
  const auto node_interfaces = reader.read_optional_list("node_interfaces", read_node_interface);
  options.node_interfaces = {node_interfaces.begin(), node_interfaces.end()};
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
