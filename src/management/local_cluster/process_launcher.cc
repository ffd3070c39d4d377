#include "management/local_cluster/process_launcher.h"

#include <nlohmann/json.hpp>

#include "management/local_cluster/dpdk_links.h"
#include "management/local_cluster/network_namespace.h"
#include "shared/common/document.h"
#include "shared/common/file.h"

namespace ipsecgw {
namespace {

using OrderedJson = nlohmann::ordered_json;

// The local provisioner is a pair of commands, like an operator's.
void add_provisioner(const std::filesystem::path& directory, const Manifest& manifest,
                     OrderedJson& file) {
  if (manifest.options.get_pool_options().max_node_count == 0) return;
  for (const std::string action : {"start", "stop"}) {
    file["provisioner"][action + "_command"] = std::vector<std::string>{
        manifest.executable, "cluster", action + "-node", "--state-dir", directory};
  }
  if (manifest.options.get_pool_options().max_frontend_count > 0) {
    file["pool"]["first_frontend_number"] = 1;
  }
  set_failure_domain_size(manifest.get_cluster_layout(), file);
}

OrderedJson make_role_config(const std::filesystem::path& directory, const Manifest& manifest,
                             const ProcessRecord& process) {
  OrderedJson file = make_role_file(manifest.get_cluster_layout(), manifest.get_layout(process));
  file.update(manifest.options.settings.make_role_fields(process.role));
  if (process.role == ProcessRole::controller) {
    add_provisioner(directory, manifest, file);
    file["frontend_journal_directory"] = "../frontends";
  }
  if (process.role == ProcessRole::frontend) {
    set_edge_endpoints(manifest.get_edge_endpoints(), file);
    file["state_directory"] = "../frontend-state";
    // The caller's namespace is the only router, and nothing is known to be beyond it.
    file["peer_responders"] = file["tenant_responders"] = "none";
  }
  if (process.role == ProcessRole::node && manifest.options.uses_direct_path()) {
    file["peer_interfaces"] = file["tenant_interfaces"] = "edge0";
  }
  if (manifest.options.uses_dpdk()) set_dpdk_fields(manifest, process, file);
  return file;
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
  const auto spawn_process = [&]() -> Expected<void> {
    ASSIGN_OR_RETURN(process.identity,
                     spawn_detached_process(command, get_environment(), log_path));
    return {};
  };
  const std::optional<std::uint32_t> machine_number = manifest.get_machine_number(process);
  if (!machine_number) return spawn_process();
  return run_in_network_namespace(manifest.get_machine(*machine_number).network_namespace,
                                  spawn_process);
}

}  // namespace ipsecgw
