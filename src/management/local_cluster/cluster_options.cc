#include "management/local_cluster/cluster_options.h"

#include <nlohmann/json.hpp>

#include "shared/common/setting.h"

namespace ipsecgw {
namespace {

using CountParser = IntegerParser<std::uint32_t>;

const EnumParser<FrontendPlacement> parse_frontend_placement{{"separate", "nodes"}};

void read_option(FieldReader& reader, std::string_view name, const auto& parser, auto& option) {
  if (const auto value = reader.read_optional(name, parser)) option = *value;
}

Expected<PoolOptions> parse_pool_options(const SettingValues& settings) {
  FieldReader reader(settings.make_role_fields(ProcessRole::controller)
                         .value("pool", nlohmann::ordered_json::object()));
  const PoolOptions pool = read_pool_options(reader, {});
  RETURN_IF_ERROR(reader.get_status());
  return pool;
}

}  // namespace

PoolOptions LocalClusterOptions::get_pool_options() const {
  return parse_pool_options(settings).value();
}

bool LocalClusterOptions::uses_direct_path() const {
  return settings.get_text("data_path") == "direct" || uses_dpdk();
}

bool LocalClusterOptions::uses_dpdk() const { return settings.get_text("data_path") == "dpdk"; }

std::uint32_t LocalClusterOptions::get_machine_number(std::uint32_t node_number) const {
  const std::uint32_t index = node_number - 1;
  if (machine_count) return index % *machine_count + 1;
  const std::uint32_t stride = zone_count.value_or(1);
  return index / stride / nodes_per_failure_domain * stride + index % stride + 1;
}

void read_process_options(FieldReader& reader, LocalClusterOptions& options) {
  constexpr CountParser parse_node_count{1, 1000};
  read_option(reader, "nodes", parse_node_count, options.node_count);
  read_option(reader, "controllers", CountParser{1, 9}, options.controller_count);
  read_option(reader, "frontends", CountParser{1, 32}, options.frontend_count);
  read_option(reader, "nodes_per_failure_domain", parse_node_count,
              options.nodes_per_failure_domain);
  read_option(reader, "machines", parse_node_count, options.machine_count);
  read_option(reader, "zones", CountParser{2, 9}, options.zone_count);
  if (options.zone_count && options.machine_count)
    reader.reject_field("zones", "conflicts with machines");
  read_option(reader, "node_start_delay", parse_duration, options.node_start_delay);
  if (reader.has_field("max_nodes")) options.settings.read_field(reader, "min_nodes", "nodes");
  if (reader.has_field("max_frontends"))
    options.settings.read_field(reader, "min_frontends", "frontends");
  options.settings.read_fields(reader);

  const Expected<PoolOptions> pool = parse_pool_options(options.settings);
  if (!pool) return reader.reject_field(pool.error().field, pool.error().message);
  if (pool->max_node_count > 0 && pool->max_node_count < options.node_count) {
    reader.reject_field("max_nodes", fmt::format("{} is below the {} initial nodes",
                                                 pool->max_node_count, options.node_count));
  }
  if (pool->max_frontend_count > 0 && pool->max_frontend_count < options.frontend_count) {
    reader.reject_field("max_frontends",
                        fmt::format("{} is below the {} initial front ends",
                                    pool->max_frontend_count, options.frontend_count));
  }
}

void read_edge_options(FieldReader& reader, LocalClusterOptions& options) {
  read_option(reader, "gateway_address", IpAddress::parse, options.gateway_address);
  read_option(reader, "vxlan_address", IpAddress::parse, options.vxlan_address);
  if (options.uses_direct_path() && !(options.gateway_address && options.vxlan_address)) {
    reader.reject_field("data_path", options.settings.get_text("data_path").value() +
                                         " needs --gateway-address and --vxlan-address");
  }
  read_option(reader, "frontend_placement", parse_frontend_placement, options.frontend_placement);
  if (options.frontend_placement == FrontendPlacement::separate) return;
  std::uint32_t machine_count = options.machine_count.value_or(0);
  for (std::uint32_t number = 1; number <= options.node_count; ++number) {
    machine_count = std::max(machine_count, options.get_machine_number(number));
  }
  if (!options.uses_direct_path() || options.uses_dpdk()) {
    reader.reject_field("frontend_placement", "nodes needs --data-path direct");
  } else if (options.get_pool_options().max_frontend_count > 0) {
    reader.reject_field("max_frontends", "needs --frontend-placement separate");
  } else if (options.frontend_count > machine_count) {
    reader.reject_field("frontends", fmt::format("{} exceeds the {} machines of the nodes",
                                                 options.frontend_count, machine_count));
  }
}

nlohmann::json encode_stored_options(const LocalClusterOptions& options) {
  nlohmann::json object{{"nodes", options.node_count},
                        {"controllers", options.controller_count},
                        {"frontends", options.frontend_count},
                        {"nodes_per_failure_domain", options.nodes_per_failure_domain},
                        {"node_start_delay", format_exact_duration(options.node_start_delay)},
                        {"settings", options.settings.get_texts()}};
  if (options.machine_count) object["machines"] = *options.machine_count;
  if (options.zone_count) object["zones"] = *options.zone_count;
  if (options.gateway_address) object["gateway_address"] = options.gateway_address->to_string();
  if (options.vxlan_address) object["vxlan_address"] = options.vxlan_address->to_string();
  if (options.frontend_placement == FrontendPlacement::nodes)
    object["frontend_placement"] = "nodes";
  if (options.wrapper) object["wrapper"] = *options.wrapper;
  return object;
}

LocalClusterOptions read_stored_options(FieldReader& reader) {
  LocalClusterOptions options;
  const auto read_settings = [&](FieldReader& section) {
    SettingValues settings = options.settings;
    settings.read_fields(section);
    return settings;
  };
  read_option(reader, "settings", read_settings, options.settings);
  read_process_options(reader, options);
  read_edge_options(reader, options);
  read_option(reader, "wrapper", parse_string, options.wrapper);
  return options;
}

}  // namespace ipsecgw
