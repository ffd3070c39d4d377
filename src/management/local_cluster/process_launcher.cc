#include "management/local_cluster/process_launcher.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "shared/common/document.h"
#include "shared/common/file.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

// Returns a path relative to the directory of the configuration files.
std::string get_credential_path(const std::string& name) {
  return get_credentials_directory("..") / name;
}

nlohmann::ordered_json make_certificate_config(const std::string& name) {
  nlohmann::ordered_json config;
  config["certificate_file"] = get_credential_path(name + ".pem");
  config["key_file"] = get_credential_path(name + ".key");
  return config;
}

// The local provisioner is a pair of commands, like an operator's.
void add_pool_fields(const std::filesystem::path& directory, const Manifest& manifest,
                     nlohmann::ordered_json& config) {
  const PoolOptions& pool = manifest.options.pool;
  if (pool != PoolOptions{}) config["pool"] = format_pool_options(pool);
  if (pool.max_node_count == 0) return;
  for (const std::string action : {"start", "stop"}) {
    config["provisioner"][action + "_command"] = std::vector<std::string>{
        manifest.executable, "cluster", action + "-node", "--state-dir", directory};
  }
}

void add_controller_fields(const Manifest& manifest, const ProcessRecord& process,
                           nlohmann::ordered_json& config) {
  config["control_endpoint"] = manifest.get_endpoint(process, ProcessPort::rpc).to_string();
  config["store_endpoints"] = manifest.list_endpoints(ProcessRole::store, ProcessPort::rpc);
  config["store_tls"] = make_certificate_config("store-client");
  config["store_tls"]["ca_file"] = get_credential_path("store-ca.pem");
  config["master_key_file"] = get_credential_path("master-key");
  config["api"] = make_certificate_config("api");
  config["api"]["token_file"] = get_credential_path("api-token");
  config["api"]["endpoint"] = manifest.get_endpoint(process, ProcessPort::rest_api).to_string();
}

void add_capacity(std::optional<std::uint64_t> bit_rate, std::optional<std::uint64_t> packet_rate,
                  nlohmann::ordered_json& config) {
  if (bit_rate) config["capacity"]["rate"] = *bit_rate;
  if (packet_rate) config["capacity"]["packet_rate"] = *packet_rate;
}

void add_frontend_fields(const Manifest& manifest, const ProcessRecord& process,
                         nlohmann::ordered_json& config) {
  set_edge_endpoints(manifest.get_edge_endpoints(), config);
  config["raw_esp"] = manifest.options.accepts_raw_esp;
  if (manifest.options.edge != LocalEdge::sockets) {
    config["edge"] = "xdp";
    config["xdp"]["mode"] = manifest.options.edge == LocalEdge::xdp ? "native" : "generic";
    config["xdp"]["first_queue"] = process.number - 1;
    config["xdp"]["queue_stride"] = manifest.options.frontend_count;
  }
  add_capacity(manifest.options.frontend_bits_per_second,
               manifest.options.frontend_packets_per_second, config);
  if (manifest.options.uses_vxlan_gro) config["vxlan_gro"] = *manifest.options.uses_vxlan_gro;
}

void add_node_fields(const LocalClusterOptions& options, nlohmann::ordered_json& config) {
  if (const auto& interval = options.node_batch_interval) {
    config["batch_interval"] = format_duration(*interval);
  }
  if (const auto& interval = options.ledger_interval) {
    config["ledger_interval"] = format_duration(*interval);
  }
  if (options.uses_ledger_hedging) config["ledger_hedging"] = *options.uses_ledger_hedging;
  config["workers"] = options.workers_per_node;
  if (options.node_cpu_limit) config["cpu_limit"] = *options.node_cpu_limit;
  add_capacity(options.node_bits_per_second, options.node_packets_per_second, config);
}

nlohmann::ordered_json make_store_config(const Manifest& manifest, const ProcessRecord& process) {
  nlohmann::ordered_json config;
  config["name"] = process.get_name();
  config["data_directory"] = "../data/" + process.get_name();
  config["tls"] = make_certificate_config("store");
  config["tls"]["ca_file"] = get_credential_path("store-ca.pem");
  config["metrics_endpoint"] = manifest.get_endpoint(process, ProcessPort::metrics).to_string();
  for (const ProcessRecord& member : manifest.processes) {
    if (member.role != ProcessRole::store) continue;
    nlohmann::ordered_json entry;
    entry["name"] = member.get_name();
    entry["client_endpoint"] = manifest.get_endpoint(member, ProcessPort::rpc).to_string();
    entry["peer_endpoint"] = manifest.get_endpoint(member, ProcessPort::store_peer).to_string();
    config["members"].push_back(entry);
  }
  return config;
}

Expected<std::vector<std::string>> prepare_role_command(const std::filesystem::path& directory,
                                                        const Manifest& manifest,
                                                        const ProcessRecord& process) {
  const std::filesystem::path path = get_config_path(directory, process.get_name());
  RETURN_IF_ERROR(create_private_directory(path.parent_path()));
  ASSIGN_OR_RETURN(const std::string text,
                   format_yaml_document(make_role_config(directory, manifest, process)));
  RETURN_IF_ERROR(write_file_atomically(path, text));
  return std::vector<std::string>{manifest.executable, "serve",
                                  std::string(get_process_role_name(process.role)), "--config",
                                  path};
}

std::vector<std::string> get_environment() {
  std::vector<std::string> environment;
  for (char** variable = environ; *variable != nullptr; ++variable)
    environment.emplace_back(*variable);
  return environment;
}

}  // namespace

nlohmann::ordered_json make_role_config(const std::filesystem::path& directory,
                                        const Manifest& manifest, const ProcessRecord& process) {
  if (process.role == ProcessRole::store) return make_store_config(manifest, process);
  nlohmann::ordered_json config;
  config["name"] = process.get_name();
  config["failure_domain"] = manifest.get_failure_domain(process);
  config["controllers"] = manifest.list_endpoints(ProcessRole::controller, ProcessPort::rpc);
  config["tls"] = make_certificate_config(std::string(get_process_role_name(process.role)));
  config["tls"]["ca_file"] = get_credential_path("ca.pem");
  config["metrics_endpoint"] = manifest.get_endpoint(process, ProcessPort::metrics).to_string();
  if (const auto& timeout = manifest.options.failure_timeout) {
    config["failure_timeout"] = format_duration(*timeout);
  }
  if (process.role == ProcessRole::controller) {
    add_controller_fields(manifest, process, config);
    add_pool_fields(directory, manifest, config);
    return config;
  }
  config["address"] = process.get_data_address().to_string();
  config["mtu"] = manifest.options.mtu;
  if (const auto& interval = manifest.options.batch_interval) {
    config["batch_interval"] = format_duration(*interval);
  }
  if (process.role == ProcessRole::frontend) {
    add_frontend_fields(manifest, process, config);
  } else {
    add_node_fields(manifest.options, config);
  }
  return config;
}

void set_edge_endpoints(const EdgeEndpoints& edge, nlohmann::ordered_json& frontend_config) {
  frontend_config["ike_endpoint"] = edge.ike.to_string();
  frontend_config["nat_t_endpoint"] = edge.nat_t.to_string();
  frontend_config["vxlan_endpoint"] = edge.vxlan.to_string();
}

std::filesystem::path get_credentials_directory(const std::filesystem::path& directory) {
  return directory / "credentials";
}

std::filesystem::path get_config_path(const std::filesystem::path& directory,
                                      const std::string& process_name) {
  return directory / "config" / (process_name + ".yaml");
}

std::filesystem::path get_log_path(const std::filesystem::path& directory,
                                   const ProcessRecord& process) {
  return directory / "logs" / (process.get_name() + ".log");
}

Expected<void> launch_process(const std::filesystem::path& directory, const Manifest& manifest,
                              ProcessRecord& process) {
  ASSIGN_OR_RETURN(std::vector<std::string> command,
                   prepare_role_command(directory, manifest, process));
  if (const auto& wrapper = manifest.options.wrapper) {
    command.insert(command.begin(), {*wrapper, process.get_name()});
  }
  const std::filesystem::path log_path = get_log_path(directory, process);
  RETURN_IF_ERROR(create_private_directory(log_path.parent_path()));
  ASSIGN_OR_RETURN(process.identity,
                   spawn_detached_process(std::move(command), get_environment(), log_path));
  return {};
}

}  // namespace ipsecgw
