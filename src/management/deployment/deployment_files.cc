#include "management/deployment/deployment_files.h"

#include "data_plane/packet_io/packet_settings.h"
#include "management/cluster_layout/credentials.h"
#include "management/cluster_layout/role_file.h"
#include "management/deployment/bird_config.h"
#include "management/deployment/manual_edits.h"
#include "management/deployment/role_validator.h"
#include "management/deployment/unit_drop_ins.h"
#include "shared/common/document.h"
#include "shared/common/file.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::ordered_json;
using std::filesystem::path;

// By ProcessRole. The store's block contains etcd's registered ports.
constexpr std::array<std::uint16_t, 4> first_ports{2378, 7400, 7410, 7420};

struct PlannedFile {
  path config_path;
  std::string text;
  std::vector<path> credential_paths;
  std::map<path, std::string> system_files;  // For systemd and BIRD.
};

ProcessLayout make_process_layout(const InventoryMachine& machine, ProcessRole role) {
  return {.role = role,
          .name = fmt::format("{}-{}", get_process_role_name(role), machine.name),
          .failure_domain = machine.failure_domain,
          .data_address = machine.address,
          .first_endpoint = {machine.address, first_ports.at(static_cast<std::size_t>(role))}};
}

void set_edge_fields(const InventoryGroup& group, const IpAddress& machine_address, Json& file) {
  const bool is_translated = group.addressing == EdgeAddressing::load_balancer;
  set_edge_endpoints(is_translated
                         ? make_standard_edge_endpoints(machine_address, machine_address)
                         : make_standard_edge_endpoints(group.gateway_address, group.vxlan_address),
                     file);
  file["group"] = group.name;
  if (group.addressing == EdgeAddressing::keepalived) file["virtual_addresses"] = true;
  // To a front end, routers that spread flows are a load balancer that translates nothing.
  if (!is_translated && group.addressing != EdgeAddressing::bgp) return;
  file["advertised_gateway_address"] = group.gateway_address.to_string();
  file["advertised_vxlan_address"] = group.vxlan_address.to_string();
}

// Checks what only the inventory knows that a valid front-end file needs.
Expected<void> validate_frontend_addressing(const InventoryGroup& group, const Json& file) {
  if (group.addressing != EdgeAddressing::bgp) return {};
  FieldReader reader(file);
  std::vector<std::string_view> names{"metrics_endpoint"};
  if (settings::data_path.read_value(reader) == DataPath::direct) {
    names.insert(names.end(), {"peer_interfaces", "tenant_interfaces"});
  }
  for (const std::string_view name : names) {
    if (!reader.has_field(name)) reader.reject_field(name, "is required with `addressing: bgp`");
  }
  return reader.get_status();
}

std::map<path, std::string> make_system_files(const InventoryMachine& machine, ProcessRole role,
                                              const Json& file, const path& machine_directory) {
  std::map<path, std::string> files;
  for (auto& [drop_in_path, text] : make_unit_drop_ins(machine, role, file)) {
    files[machine_directory / "systemd" / drop_in_path] = std::move(text);
  }
  if (role == ProcessRole::frontend && machine.frontend_group->addressing == EdgeAddressing::bgp) {
    files[machine_directory / "bird.conf"] = make_bird_config(machine);
  }
  return files;
}

Expected<PlannedFile> plan_file(const ClusterLayout& cluster, const InventoryMachine& machine,
                                ProcessRole role, const RoleValidator& validator,
                                const path& output_directory) {
  const std::string_view role_name = get_process_role_name(role);
  const path machine_directory = output_directory / "machines" / machine.name;
  PlannedFile plan{get_config_path(machine_directory, role_name)};
  Json file = make_role_file(cluster, make_process_layout(machine, role));
  const Json generated_fields = file.flatten();
  if (role == ProcessRole::frontend) {
    set_edge_fields(machine.frontend_group.value(), machine.address, file);
  }
  for (const Json& fields : machine.overrides_by_role.at(role)) file.merge_patch(fields);
  ASSIGN_OR_RETURN(plan.text, format_yaml_document(file).map(prepend_checksum));

  for (const auto& field : generated_fields.items()) {
    const Json::json_pointer pointer(field.key());
    if (!field.key().ends_with("_file") || !file.contains(pointer)) continue;
    Json& value = file[pointer];
    if (value == field.value()) {
      plan.credential_paths.push_back(
          (plan.config_path.parent_path() / value.get<std::string>()).lexically_normal());
    }
    if (value.is_string()) value = field.value();  // An operator's own file is only on the machine.
  }
  Expected<void> status = validator.validate_file(role, file);
  if (status && role == ProcessRole::frontend) {
    status = validate_frontend_addressing(machine.frontend_group.value(), file);
  }
  if (!status) {
    return make_error(ErrorCode::invalid_argument, "the {} of machine '{}': {}", role_name,
                      machine.name, status.error().to_string());
  }
  plan.system_files = make_system_files(machine, role, file, machine_directory);
  return plan;
}

Expected<void> prepare_credentials(const ClusterLayout& cluster, const path& output_directory) {
  std::vector<IpAddress> addresses;
  for (const ProcessLayout& process : cluster) {
    if (process.role != ProcessRole::store && process.role != ProcessRole::controller) continue;
    addresses.push_back(process.first_endpoint.address);
  }
  return create_credentials(get_credentials_directory(output_directory), addresses);
}

Expected<void> write_private_file(const path& target, std::string_view content) {
  RETURN_IF_ERROR(create_private_directory(target.parent_path()));
  return write_file_atomically(target, content);
}

Expected<void> copy_credential(const path& output_directory, const path& target) {
  ASSIGN_OR_RETURN(const std::string content,
                   read_text_file(get_credentials_directory(output_directory) / target.filename()));
  return write_private_file(target, content);
}

}  // namespace

Expected<std::vector<std::string>> write_deployment_files(const Inventory& inventory,
                                                          const path& output_directory,
                                                          bool overwrites_manual_edits) {
  ClusterLayout cluster;
  for (const InventoryMachine& machine : inventory) {
    for (const auto& [role, overrides] : machine.overrides_by_role) {
      cluster.push_back(make_process_layout(machine, role));
    }
  }
  ASSIGN_OR_RETURN(const auto validator, RoleValidator::create());
  std::vector<PlannedFile> files;
  for (const InventoryMachine& machine : inventory) {
    for (const auto& [role, overrides] : machine.overrides_by_role) {
      PlannedFile& file = files.emplace_back();
      ASSIGN_OR_RETURN(file, plan_file(cluster, machine, role, *validator, output_directory));
      if (overwrites_manual_edits) continue;
      RETURN_IF_ERROR(check_manual_edits(role, file.config_path, file.text));
    }
  }

  RETURN_IF_ERROR(prepare_credentials(cluster, output_directory));
  for (const char* name : {"api-token", "api-ca.pem"}) {
    RETURN_IF_ERROR(copy_credential(output_directory, output_directory / "client" / name));
  }
  for (const PlannedFile& file : files) {
    for (const path& credential_path : file.credential_paths) {
      RETURN_IF_ERROR(copy_credential(output_directory, credential_path));
    }
    RETURN_IF_ERROR(write_private_file(file.config_path, file.text));
    for (const auto& [system_path, text] : file.system_files) {
      RETURN_IF_ERROR(write_private_file(system_path, text));
    }
  }
  return list_endpoints(cluster, ProcessRole::controller, ProcessPort::rest_api);
}

}  // namespace ipsecgw
