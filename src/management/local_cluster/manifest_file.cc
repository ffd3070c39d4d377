// The JSON form of Manifest.
#include <nlohmann/json.hpp>

#include "management/local_cluster/manifest.h"
#include "shared/capacity/cpu_quota.h"
#include "shared/common/field_reader.h"
#include "shared/common/file.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

constexpr std::string_view file_name = "cluster.json";
constexpr int manifest_version = 1;
constexpr std::array<std::string_view, 4> role_names{"store", "controller", "frontend", "node"};
constexpr IntegerParser<std::uint32_t> parse_positive_integer{.min = 1};
constexpr IntegerParser<std::uint16_t> parse_port;

Json encode_options(const LocalClusterOptions& options) {
  Json object{{"nodes", options.node_count},
              {"pool", format_pool_options(options.pool)},
              {"node_start_delay", fmt::format("{}ns", options.node_start_delay.count())},
              {"controllers", options.controller_count},
              {"frontends", options.frontend_count},
              {"workers", options.workers_per_node},
              {"nodes_per_failure_domain", options.nodes_per_failure_domain},
              {"mtu", options.mtu}};
  if (const auto& rate = options.node_bits_per_second) object["node_rate"] = *rate;
  if (const auto& rate = options.node_packets_per_second) object["node_packet_rate"] = *rate;
  if (const auto& limit = options.node_cpu_limit) object["node_cpu_limit"] = *limit;
  if (const auto& rate = options.frontend_bits_per_second) object["frontend_rate"] = *rate;
  if (const auto& rate = options.frontend_packets_per_second) {
    object["frontend_packet_rate"] = *rate;
  }
  const auto add_duration = [&](const char* name, const std::optional<Duration>& duration) {
    if (duration) object[name] = fmt::format("{}ns", duration->count());
  };
  add_duration("failure_timeout", options.failure_timeout);
  add_duration("batch_interval", options.batch_interval);
  add_duration("node_batch_interval", options.node_batch_interval);
  add_duration("ledger_interval", options.ledger_interval);
  if (options.uses_vxlan_gro) object["vxlan_gro"] = *options.uses_vxlan_gro;
  if (options.uses_ledger_hedging) object["ledger_hedging"] = *options.uses_ledger_hedging;
  if (const auto& address = options.gateway_address)
    object["gateway_address"] = address->to_string();
  if (const auto& address = options.vxlan_address) object["vxlan_address"] = address->to_string();
  object["edge"] = local_edge_names.at(static_cast<std::size_t>(options.edge));
  object["raw_esp"] = options.accepts_raw_esp;
  if (options.machine_count) object["machines"] = *options.machine_count;
  if (options.wrapper) object["wrapper"] = *options.wrapper;
  return object;
}

LocalClusterOptions read_options(FieldReader& reader) {
  const auto read_pool = [](FieldReader& fields) { return read_pool_options(fields, {}); };
  return {.node_count = reader.read_required("nodes", parse_positive_integer),
          .pool = reader.read_optional("pool", read_pool).value_or(PoolOptions{}),
          .node_start_delay = reader.read_optional("node_start_delay", parse_duration).value_or(0s),
          .controller_count = reader.read_required("controllers", parse_positive_integer),
          .frontend_count = reader.read_required("frontends", parse_positive_integer),
          .workers_per_node = reader.read_required("workers", parse_positive_integer),
          .nodes_per_failure_domain =
              reader.read_required("nodes_per_failure_domain", parse_positive_integer),
          .node_bits_per_second = reader.read_optional("node_rate", parse_bit_rate),
          .node_packets_per_second = reader.read_optional("node_packet_rate", parse_packet_rate),
          .node_cpu_limit = reader.read_optional("node_cpu_limit", parse_cpu_limit),
          .frontend_bits_per_second = reader.read_optional("frontend_rate", parse_bit_rate),
          .frontend_packets_per_second =
              reader.read_optional("frontend_packet_rate", parse_packet_rate),
          .failure_timeout = reader.read_optional("failure_timeout", parse_duration),
          .batch_interval = reader.read_optional("batch_interval", parse_duration),
          .node_batch_interval = reader.read_optional("node_batch_interval", parse_duration),
          .ledger_interval = reader.read_optional("ledger_interval", parse_duration),
          .uses_ledger_hedging = reader.read_optional("ledger_hedging", parse_boolean),
          .uses_vxlan_gro = reader.read_optional("vxlan_gro", parse_boolean),
          .mtu = reader.read_required("mtu", parse_positive_integer),
          .gateway_address = reader.read_optional("gateway_address", IpAddress::parse),
          .vxlan_address = reader.read_optional("vxlan_address", IpAddress::parse),
          .edge = reader.read_optional("edge", EnumParser<LocalEdge>{local_edge_names})
                      .value_or(LocalEdge::sockets),
          .accepts_raw_esp = reader.read_optional("raw_esp", parse_boolean).value_or(false),
          .machine_count = reader.read_optional("machines", parse_positive_integer),
          .wrapper = reader.read_optional("wrapper", parse_string)};
}

Json encode_process(const ProcessRecord& process) {
  return {{"role", get_process_role_name(process.role)},
          {"number", process.number},
          {"first_port", process.first_port},
          {"pid", process.identity.pid},
          {"start_time", process.identity.start_time}};
}

ProcessRecord read_process(FieldReader& reader) {
  const EnumParser<ProcessRole> parse_role{{role_names.begin(), role_names.end()}};
  return {.role = reader.read_required("role", parse_role),
          .number = reader.read_required("number", parse_positive_integer),
          .first_port = reader.read_required("first_port", parse_port),
          .identity = {.pid = reader.read_required("pid", IntegerParser<pid_t>{}),
                       .start_time = reader.read_required("start_time", parse_string)}};
}

}  // namespace

std::string_view get_process_role_name(ProcessRole role) {
  return role_names.at(static_cast<std::size_t>(role));
}

Expected<Manifest> Manifest::load(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / file_name;
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return make_error(ErrorCode::not_found,
                      "{} has no local cluster; start one with `ipsecgw cluster up`",
                      directory.string());
  }
  ASSIGN_OR_RETURN(FieldReader reader, FieldReader::load_yaml_file(path));
  reader.read_required("version", IntegerParser<int>{1, manifest_version});
  Manifest manifest{.executable = reader.read_required("executable", parse_string),
                    .options = reader.read_required("options", read_options),
                    .internal_address = reader.read_required("internal_address", IpAddress::parse),
                    .first_edge_port = reader.read_required("first_edge_port", parse_port),
                    .processes = reader.read_list("processes", read_process)};
  if (const Expected<void> status = reader.finish_reading(); !status) {
    return make_error(ErrorCode::invalid_argument, "{}: {}", path.string(),
                      status.error().to_string());
  }
  return manifest;
}

Expected<void> Manifest::save(const std::filesystem::path& directory) const {
  Json object{{"version", manifest_version},
              {"executable", executable.string()},
              {"options", encode_options(options)},
              {"internal_address", internal_address.to_string()},
              {"first_edge_port", first_edge_port}};
  for (const ProcessRecord& process : processes) {
    object["processes"].push_back(encode_process(process));
  }
  // A manifest that load() refuses would leave processes that nothing can stop.
  FieldReader options_reader(object["options"]);
  read_options(options_reader);
  RETURN_IF_ERROR(options_reader.finish_reading());
  return write_file_atomically(directory / file_name, object.dump(2) + "\n");
}

}  // namespace ipsecgw
