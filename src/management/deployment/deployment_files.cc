#include "management/deployment/deployment_files.h"

#include <nlohmann/json.hpp>

#include "management/local_cluster/credentials.h"
#include "management/local_cluster/process_launcher.h"
#include "shared/common/document.h"
#include "shared/common/file.h"

namespace ipsecgw {
namespace {

using std::filesystem::path;

// By ProcessRole. The store's block contains etcd's registered ports.
constexpr std::array<std::uint16_t, 4> first_ports{2378, 7400, 7410, 7420};

Manifest make_manifest(const Inventory& inventory) {
  Manifest manifest{.options = inventory.options};
  for (const InventoryMachine& entry : inventory.machines) {
    for (const ProcessRole role : entry.roles) {
      manifest.processes.push_back({.role = role,
                                    .first_port = first_ports.at(static_cast<std::size_t>(role)),
                                    .machine = entry.machine});
    }
  }
  return manifest;
}

Expected<void> prepare_credentials(const Manifest& manifest, const path& output_directory) {
  std::vector<IpAddress> addresses;
  for (const ProcessRecord& process : manifest.processes) {
    if (process.role != ProcessRole::store && process.role != ProcessRole::controller) continue;
    addresses.push_back(process.get_data_address());
  }
  return create_credentials(get_credentials_directory(output_directory), addresses);
}

Expected<void> copy_credential(const path& output_directory, const path& target) {
  ASSIGN_OR_RETURN(const std::string content,
                   read_text_file(get_credentials_directory(output_directory) / target.filename()));
  RETURN_IF_ERROR(create_private_directory(target.parent_path()));
  return write_file_atomically(target, content);
}

// Returns the values of the fields of config, and of its sections, whose names end in "_file".
std::vector<path> list_referenced_files(const nlohmann::ordered_json& config) {
  std::vector<path> paths;
  for (const auto& field : config.items()) {
    if (field.value().is_object()) {
      std::ranges::move(list_referenced_files(field.value()), std::back_inserter(paths));
    } else if (field.key().ends_with("_file")) {
      paths.emplace_back(field.value().get<std::string>());
    }
  }
  return paths;
}

void set_edge_fields(const InventoryGroup& group, const IpAddress& machine_address,
                     nlohmann::ordered_json& config) {
  const bool is_translated = group.addressing == EdgeAddressing::load_balancer;
  const Manifest addresses{
      .options = {.gateway_address = is_translated ? machine_address : group.gateway_address,
                  .vxlan_address = is_translated ? machine_address : group.vxlan_address}};
  set_edge_endpoints(addresses.get_edge_endpoints(), config);
  config["group"] = group.name;
  if (group.addressing == EdgeAddressing::keepalived) config["virtual_addresses"] = true;
  if (!is_translated) return;
  config["advertised_gateway_address"] = group.gateway_address.to_string();
  config["advertised_vxlan_address"] = group.vxlan_address.to_string();
}

Expected<void> write_role_files(const Manifest& manifest, const ProcessRecord& process,
                                const InventoryMachine& entry, const path& output_directory) {
  const path directory = output_directory / "machines" / entry.machine.name;
  nlohmann::ordered_json config = make_role_config(directory, manifest, process);
  if (process.role == ProcessRole::frontend) {
    set_edge_fields(entry.frontend_group.value(), entry.machine.address, config);
  }
  const path config_path =
      get_config_path(directory, std::string(get_process_role_name(process.role)));
  for (const path& file : list_referenced_files(config)) {
    RETURN_IF_ERROR(
        copy_credential(output_directory, (config_path.parent_path() / file).lexically_normal()));
  }
  RETURN_IF_ERROR(create_private_directory(config_path.parent_path()));
  ASSIGN_OR_RETURN(const std::string text, format_yaml_document(config));
  return write_file_atomically(config_path, text);
}

}  // namespace

Expected<std::vector<std::string>> write_deployment_files(const Inventory& inventory,
                                                          const path& output_directory) {
  const Manifest manifest = make_manifest(inventory);
  RETURN_IF_ERROR(prepare_credentials(manifest, output_directory));
  for (const char* name : {"api-token", "api-ca.pem"}) {
    RETURN_IF_ERROR(copy_credential(output_directory, output_directory / "client" / name));
  }
  auto process = manifest.processes.begin();
  for (const InventoryMachine& entry : inventory.machines) {
    for (const auto end = process + std::ssize(entry.roles); process != end; ++process) {
      RETURN_IF_ERROR(write_role_files(manifest, *process, entry, output_directory));
    }
  }
  return manifest.list_endpoints(ProcessRole::controller, ProcessPort::rest_api);
}

}  // namespace ipsecgw
