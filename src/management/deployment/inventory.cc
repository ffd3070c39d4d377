#include "management/deployment/inventory.h"

#include "control_plane/api/fields/value_parsers.h"
#include "data_plane/edge_probes/responders.h"
#include "management/cluster_layout/role_settings.h"
#include "shared/common/document.h"
#include "shared/common/field_reader.h"
#include "shared/packet/ip_packet.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

// Moves the roles' sections out of object, because the roles' own readers check their fields later.
Json extract_role_sections(Json& object) {
  Json sections = Json::object();
  for (const ProcessRole role : process_roles) {
    const std::string_view name = get_process_role_name(role);
    if (object.contains(name) && object[name].is_object()) {
      sections[name] = std::exchange(object[name], nullptr);
    }
  }
  return sections;
}

IpAddress read_address(FieldReader& reader, std::string_view name) {
  const IpAddress address = reader.read_required(name, IpAddress::parse);
  if (is_unspecified(address)) reader.reject_field(name, "expected a specific address");
  return address;
}

// Replaces the values of group.bgp that the section `bgp` of reader has.
void read_bgp_section(FieldReader& reader, InventoryGroup& group) {
  if (reader.has_field("bgp") && group.addressing != EdgeAddressing::bgp) {
    reader.reject_field("bgp", "needs a group with `addressing: bgp`");
  }
  reader.read_optional("bgp", [&](FieldReader& section) {
    const auto read_as_number = [&](std::string_view name, std::uint32_t& number) {
      number = section.read_optional(name, IntegerParser<std::uint32_t>{1, UINT32_MAX - 1})
                   .value_or(number);
    };
    const auto read_routers = [&](std::string_view name, const IpAddress& announced_address,
                                  std::vector<IpAddress>& routers) {
      if (!section.has_field(name)) return;
      routers = section.read_list(name, IpAddress::parse);
      if (std::ranges::count(routers, announced_address.get_family(), &IpAddress::get_family) !=
          std::ssize(routers)) {
        section.reject_field(name, "expected the IP version of " + announced_address.to_string());
      }
    };
    read_as_number("local_as", group.bgp.local_as);
    read_as_number("router_as", group.bgp.router_as);
    read_routers("peer_routers", group.gateway_address, group.bgp.peer_routers);
    read_routers("tenant_routers", group.vxlan_address, group.bgp.tenant_routers);
    return true;
  });
}

void require_bgp_fields(FieldReader& machine, const BgpSessions& bgp) {
  for (const auto& [name, is_missing] : {std::pair{"local_as", bgp.local_as == 0},
                                         {"router_as", bgp.router_as == 0},
                                         {"peer_routers", bgp.peer_routers.empty()},
                                         {"tenant_routers", bgp.tenant_routers.empty()}}) {
    if (is_missing)
      machine.reject_field("bgp", fmt::format("needs {}, here or in the group", name));
  }
}

std::vector<InventoryGroup> read_groups(FieldReader& file) {
  const EnumParser<EdgeAddressing> parse_addressing{
      {"local", "keepalived", "load_balancer", "bgp"}};
  std::set<std::string> names;
  return file.read_list("frontend_groups", [&](FieldReader& reader) {
    InventoryGroup group{
        reader.read_optional("name", parse_resource_name).value_or("default"),
        read_address(reader, "gateway_address"), read_address(reader, "vxlan_address"),
        reader.read_optional("addressing", parse_addressing).value_or(EdgeAddressing::local)};
    read_bgp_section(reader, group);
    for (const std::string_view name : responder_field_names) {
      if (std::vector<std::string> texts = reader.read_optional_list(name, parse_string);
          !texts.empty()) {
        group.responder_fields[std::string(name)] = std::move(texts);
      }
    }
    if (!names.insert(group.name).second) reader.reject_field("name", "another group has it");
    return group;
  });
}

// Appends the settings and the section of each role of overrides.
void read_overrides(FieldReader& reader, const Json& sections, RoleOverrides& overrides) {
  for (auto& [role, parts] : overrides) {
    SettingValues values;
    for (const RoleSetting& setting : get_role_settings()) {
      if (setting.roles.contains(role)) values.read_field(reader, setting.name, setting.name);
    }
    parts.push_back(values.make_role_fields(role));
    const std::string_view name = get_process_role_name(role);
    if (sections.contains(name)) parts.emplace_back(sections[name]);
    // Refuses a section that is not an object, and so was not extracted.
    reader.read_optional(name, [](FieldReader& /*section*/) { return true; });
  }
}

InventoryMachine read_machine(FieldReader& reader, const std::vector<InventoryGroup>& groups,
                              const RoleOverrides& common_overrides, const Json& sections) {
  const std::string name = reader.read_required("name", parse_resource_name);
  InventoryMachine entry{name, read_address(reader, "address"), read_member_location(reader, name)};
  for (const ProcessRole role : reader.read_list("roles", parse_process_role)) {
    if (!entry.overrides_by_role.emplace(role, common_overrides.at(role)).second) {
      reader.reject_field("roles", "has a role twice");
    }
  }
  read_overrides(reader, sections, entry.overrides_by_role);
  if (!entry.overrides_by_role.contains(ProcessRole::frontend)) return entry;
  const std::string group_name =
      reader.read_optional("frontend_group", parse_resource_name).value_or("default");
  const auto group = std::ranges::find(groups, group_name, &InventoryGroup::name);
  if (group == groups.end()) {
    reader.reject_field("frontend_group", fmt::format("frontend_groups has no '{}'", group_name));
  } else {
    read_bgp_section(reader, entry.frontend_group.emplace(*group));
    if (group->addressing == EdgeAddressing::bgp) {
      require_bgp_fields(reader, entry.frontend_group->bgp);
    }
  }
  return entry;
}

std::vector<InventoryMachine> read_machines(FieldReader& file, const Json& common_sections,
                                            Json machine_sections) {
  const std::vector<InventoryGroup> groups = read_groups(file);
  std::set<std::string> names;
  std::set<IpAddress> addresses;
  std::set missing_roles(process_roles.begin(), process_roles.end());
  RoleOverrides common_overrides;
  for (const ProcessRole role : process_roles) common_overrides.try_emplace(role);
  read_overrides(file, common_sections, common_overrides);
  std::size_t index = 0;
  std::vector<InventoryMachine> machines = file.read_list("machines", [&](FieldReader& reader) {
    InventoryMachine entry =
        read_machine(reader, groups, common_overrides, machine_sections[index++]);
    if (!names.insert(entry.name).second) {
      reader.reject_field("name", "another machine has it");
    }
    if (!addresses.insert(entry.address).second) {
      reader.reject_field("address", "another machine has it");
    }
    for (const auto& [role, overrides] : entry.overrides_by_role) missing_roles.erase(role);
    return entry;
  });
  for (const ProcessRole role : missing_roles) {
    file.reject_field("machines", fmt::format("none has the role {}", get_process_role_name(role)));
  }
  return machines;
}

}  // namespace

Expected<Inventory> load_inventory(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(Json document, load_yaml_document(path));
  const Json common_sections = extract_role_sections(document);
  Json machine_sections;
  if (document.contains("machines")) {
    Json& machines = document["machines"];
    if (machines.is_object()) machines = Json::array({machines});
    for (Json& machine : machines) machine_sections.push_back(extract_role_sections(machine));
  }
  FieldReader reader(std::move(document));
  Inventory inventory = read_machines(reader, common_sections, std::move(machine_sections));
  RETURN_IF_ERROR(reader.finish_reading());
  return inventory;
}

}  // namespace ipsecgw
