#include "management/deployment/deployment_files.h"

#include "data_plane/edge_probes/responders.h"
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

using OrderedJson = nlohmann::ordered_json;
using std::filesystem::path;

// By ProcessRole. The store's block contains etcd's registered ports.
constexpr std::array<std::uint16_t, 4> first_ports{2378, 7400, 7410, 7420};

// The relay cannot keep commitments in a flood, so an inventory must select it explicitly.
constexpr std::string_view default_data_path = "direct";

struct PlannedFile {
  path config_path;
  std::string text;
  std::vector<path> credential_paths;
  std::map<path, std::string> system_files;  // For systemd and BIRD.
};

ProcessLayout make_process_layout(const InventoryMachine& machine, ProcessRole role) {
  return {.role = role,
          .name = fmt::format("{}-{}", get_process_role_name(role), machine.name),
          .failure_domain = machine.location.failure_domain,
          .rack = machine.location.rack,
          .data_address = machine.address,
          .first_endpoint = {machine.address, first_ports.at(static_cast<std::size_t>(role))},
          .frontend_group = machine.frontend_group ? machine.frontend_group->name : ""};
}

void set_edge_fields(const InventoryGroup& group, const IpAddress& machine_address,
                     OrderedJson& file) {
  const bool is_translated = group.addressing == EdgeAddressing::load_balancer;
  set_edge_endpoints(is_translated
                         ? make_standard_edge_endpoints(machine_address, machine_address)
                         : make_standard_edge_endpoints(group.gateway_address, group.vxlan_address),
                     file);
  file["group"] = group.name;
  for (const auto& [name, texts] : group.responder_fields) file[name] = texts;
  if (group.addressing == EdgeAddressing::keepalived) file["virtual_addresses"] = true;
  // To a front end, routers that spread flows are a load balancer that translates nothing.
  if (!is_translated && group.addressing != EdgeAddressing::bgp) return;
  file["advertised_gateway_address"] = group.gateway_address.to_string();
  file["advertised_vxlan_address"] = group.vxlan_address.to_string();
}

bool is_direct_node(const InventoryMachine& machine) {
  if (!machine.overrides_by_role.contains(ProcessRole::node)) return false;
  nlohmann::json file{{"data_path", default_data_path}};
  for (const auto& fields : machine.overrides_by_role.at(ProcessRole::node))
    file.merge_patch(fields);
  FieldReader reader(std::move(file));
  return settings::data_path.read_value(reader) != DataPath::relay;
}

// Checks what only the inventory knows that a valid front-end file needs.
Expected<void> validate_frontend_addressing(const Inventory& inventory, const InventoryGroup& group,
                                            const nlohmann::json& file) {
  FieldReader reader(file);
  if (group.addressing == EdgeAddressing::bgp && !reader.has_field("metrics_endpoint")) {
    reader.reject_field("metrics_endpoint", "is required with `addressing: bgp`");
  }
  if (group.addressing != EdgeAddressing::local) return reader.get_status();
  const auto machine_count = std::ranges::count_if(inventory, [&](const InventoryMachine& machine) {
    return machine.frontend_group && machine.frontend_group->name == group.name;
  });
  if (machine_count > 1 || std::ranges::any_of(inventory, is_direct_node)) {
    std::ignore = read_responders(
        reader, {group.gateway_address, group.vxlan_address},
        machine_count > 1 ? "several machines in a group" : "nodes on the direct path");
  }
  return reader.get_status();
}

std::map<path, std::string> make_system_files(const InventoryMachine& machine, ProcessRole role,
                                              const OrderedJson& file,
                                              const path& machine_directory) {
  std::map<path, std::string> files;
  for (auto& [drop_in_path, text] : make_unit_drop_ins(machine, role, file)) {
    files[machine_directory / "systemd" / drop_in_path] = std::move(text);
  }
  if (role == ProcessRole::frontend && machine.frontend_group->addressing == EdgeAddressing::bgp) {
    files[machine_directory / "bird.conf"] = make_bird_config(machine);
  }
  return files;
}

path resolve_path(const path& config_path, const OrderedJson& relative_path) {
  return (config_path.parent_path() / relative_path.get<std::string>()).lexically_normal();
}

Expected<PlannedFile> plan_file(const ClusterLayout& cluster, const Inventory& inventory,
                                const InventoryMachine& machine, ProcessRole role,
                                const RoleValidator& validator, const path& output_directory) {
  const std::string_view role_name = get_process_role_name(role);
  const path machine_directory = output_directory / "machines" / machine.name;
  PlannedFile plan{get_config_path(machine_directory, role_name)};
  OrderedJson file = make_role_file(cluster, make_process_layout(machine, role));
  const OrderedJson generated_fields = file.flatten();
  if (role == ProcessRole::frontend) {
    set_edge_fields(machine.frontend_group.value(), machine.address, file);
  }
  if (role == ProcessRole::frontend || role == ProcessRole::node) {
    file["data_path"] = default_data_path;
    if (machine.overrides_by_role.contains(ProcessRole::frontend) &&
        machine.overrides_by_role.contains(ProcessRole::node)) {
      file["shares_interfaces"] = true;
    }
  }
  for (const OrderedJson& fields : machine.overrides_by_role.at(role)) file.merge_patch(fields);
  if (role == ProcessRole::controller) set_failure_domain_size(cluster, file);
  ASSIGN_OR_RETURN(plan.text, format_yaml_document(file).map(prepend_checksum));

  for (const auto& field : generated_fields.items()) {
    const OrderedJson::json_pointer pointer(field.key());
    if (!field.key().ends_with("_file") || !file.contains(pointer)) continue;
    OrderedJson& value = file[pointer];
    if (value == field.value()) {
      plan.credential_paths.push_back(resolve_path(plan.config_path, value));
    }
    if (value.is_string()) value = field.value();  // An operator's own file is only on the machine.
  }
  Expected<void> status = validator.validate_file(role, file);
  if (status && role == ProcessRole::frontend) {
    status = validate_frontend_addressing(inventory, machine.frontend_group.value(), file);
  }
  if (!status) {
    return make_error(ErrorCode::invalid_argument, "the {} of machine '{}': {}", role_name,
                      machine.name, status.error().to_string());
  }
  plan.system_files = make_system_files(machine, role, file, machine_directory);
  return plan;
}

std::vector<path> list_credential_paths(const ClusterLayout& cluster,
                                        const InventoryMachine& machine, ProcessRole role,
                                        const path& config_path) {
  std::vector<path> paths;
  const OrderedJson fields = make_role_file(cluster, make_process_layout(machine, role)).flatten();
  for (const auto& field : fields.items()) {
    if (field.key().ends_with("_file")) paths.push_back(resolve_path(config_path, field.value()));
  }
  return paths;
}

// Returns the files that an earlier run wrote for role. Its role file is last, so that an
// interrupted removal is repeated.
std::vector<path> list_role_paths(const ClusterLayout& cluster, InventoryMachine machine,
                                  ProcessRole role, const path& machine_directory) {
  const path config_path = get_config_path(machine_directory, get_process_role_name(role));
  std::vector<path> paths = list_credential_paths(cluster, machine, role, config_path);
  machine.frontend_group.emplace();
  for (const auto& [drop_in_path, text] :
       make_unit_drop_ins(machine, role, OrderedJson::object())) {
    paths.push_back(machine_directory / "systemd" / drop_in_path);
  }
  if (role == ProcessRole::frontend) paths.push_back(machine_directory / "bird.conf");
  paths.push_back(config_path);
  return paths;
}

// Returns the credentials of a role that has no role file. An api-token without any other one is an
// operator's, for the command on that machine.
std::vector<path> list_remaining_credentials(std::vector<path> paths,
                                             const std::set<path>& needed_paths) {
  std::erase_if(paths, [&](const path& credential_path) {
    std::error_code error;
    return needed_paths.contains(credential_path) ||
           !std::filesystem::exists(credential_path, error);
  });
  if (paths.size() == 1 && paths.front().filename() == "api-token") paths.clear();
  return paths;
}

// Returns the files of the roles and addressing that machines have lost, unless files needs them.
Expected<std::vector<path>> list_obsolete_paths(const ClusterLayout& cluster,
                                                const Inventory& inventory,
                                                const std::vector<PlannedFile>& files,
                                                const path& output_directory,
                                                bool overwrites_manual_edits) {
  std::set<path> needed_paths;
  for (const PlannedFile& file : files) {
    needed_paths.insert(file.credential_paths.begin(), file.credential_paths.end());
    for (const auto& [system_path, text] : file.system_files) needed_paths.insert(system_path);
  }
  std::vector<path> paths;
  for (const InventoryMachine& machine : inventory) {
    const path machine_directory = output_directory / "machines" / machine.name;
    const path bird_path = machine_directory / "bird.conf";
    if (!needed_paths.contains(bird_path) &&
        is_generated_bird_config(read_text_file(bird_path).value_or(""))) {
      paths.push_back(bird_path);
    }
    for (const ProcessRole role : process_roles) {
      const path config_path = get_config_path(machine_directory, get_process_role_name(role));
      if (machine.overrides_by_role.contains(role)) continue;
      std::error_code error;
      const bool has_role_file = std::filesystem::exists(config_path, error);
      if (has_role_file && !overwrites_manual_edits) RETURN_IF_ERROR(check_removable(config_path));
      // Without the role file, a file such as bird.conf may be the operator's own.
      for (path& role_path :
           has_role_file
               ? list_role_paths(cluster, machine, role, machine_directory)
               : list_remaining_credentials(
                     list_credential_paths(cluster, machine, role, config_path), needed_paths)) {
        if (!needed_paths.contains(role_path)) paths.push_back(std::move(role_path));
      }
    }
  }
  return paths;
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
  const GeneratedLists generated_lists = read_generated_lists(output_directory / "machines");
  std::vector<PlannedFile> files;
  for (const InventoryMachine& machine : inventory) {
    for (const auto& [role, overrides] : machine.overrides_by_role) {
      PlannedFile& file = files.emplace_back();
      ASSIGN_OR_RETURN(file,
                       plan_file(cluster, inventory, machine, role, *validator, output_directory));
      if (overwrites_manual_edits) continue;
      RETURN_IF_ERROR(check_manual_edits(role, file.config_path, file.text, generated_lists));
    }
  }
  ASSIGN_OR_RETURN(
      const auto obsolete_paths,
      list_obsolete_paths(cluster, inventory, files, output_directory, overwrites_manual_edits));

  for (const path& obsolete_path : obsolete_paths) {
    if (std::error_code error; !std::filesystem::remove(obsolete_path, error) && error) {
      return make_error(ErrorCode::internal, "cannot remove {}: {}", obsolete_path.string(),
                        error.message());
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
