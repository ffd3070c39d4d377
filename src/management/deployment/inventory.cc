#include "management/deployment/inventory.h"

#include "control_plane/api/fields/value_parsers.h"
#include "data_plane/node/node_options.h"
#include "data_plane/packet_io/link/link_port.h"
#include "shared/common/field_reader.h"
#include "shared/common/units.h"
#include "shared/packet/ip_packet.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw {
namespace {

IpAddress read_address(FieldReader& reader, std::string_view name) {
  const IpAddress address = reader.read_required(name, IpAddress::parse);
  if (is_unspecified(address)) reader.reject_field(name, "expected a specific address");
  return address;
}

std::vector<InventoryGroup> read_groups(FieldReader& file) {
  const EnumParser<EdgeAddressing> parse_addressing{{"local", "keepalived", "load_balancer"}};
  std::set<std::string> names;
  return file.read_list("frontend_groups", [&](FieldReader& reader) {
    InventoryGroup group{
        reader.read_optional("name", parse_resource_name).value_or("default"),
        read_address(reader, "gateway_address"), read_address(reader, "vxlan_address"),
        reader.read_optional("addressing", parse_addressing).value_or(EdgeAddressing::local)};
    if (!names.insert(group.name).second) reader.reject_field("name", "another group has it");
    return group;
  });
}

InventoryMachine read_machine(FieldReader& reader, const std::vector<InventoryGroup>& groups) {
  const EnumParser<ProcessRole> parse_role{{"store", "controller", "frontend", "node"}};
  const std::string name = reader.read_required("name", parse_resource_name);
  InventoryMachine entry{{name, read_address(reader, "address"),
                          reader.read_optional("failure_domain", parse_member_name).value_or(name)},
                         reader.read_list("roles", parse_role)};
  std::ranges::sort(entry.roles);
  if (std::ranges::adjacent_find(entry.roles) != entry.roles.end()) {
    reader.reject_field("roles", "has a role twice");
  }
  if (!std::ranges::binary_search(entry.roles, ProcessRole::frontend)) return entry;
  const std::string group_name =
      reader.read_optional("frontend_group", parse_resource_name).value_or("default");
  const auto group = std::ranges::find(groups, group_name, &InventoryGroup::name);
  if (group == groups.end()) {
    reader.reject_field("frontend_group", fmt::format("frontend_groups has no '{}'", group_name));
  } else {
    entry.frontend_group = *group;
  }
  return entry;
}

std::vector<InventoryMachine> read_machines(FieldReader& file) {
  const std::vector<InventoryGroup> groups = read_groups(file);
  std::set<std::string> names;
  std::set<IpAddress> addresses;
  std::set missing_roles{ProcessRole::store, ProcessRole::controller, ProcessRole::frontend,
                         ProcessRole::node};
  std::vector<InventoryMachine> machines = file.read_list("machines", [&](FieldReader& reader) {
    InventoryMachine entry = read_machine(reader, groups);
    if (!names.insert(entry.machine.name).second) {
      reader.reject_field("name", "another machine has it");
    }
    if (!addresses.insert(entry.machine.address).second) {
      reader.reject_field("address", "another machine has it");
    }
    for (const ProcessRole role : entry.roles) missing_roles.erase(role);
    return entry;
  });
  for (const ProcessRole role : missing_roles) {
    file.reject_field("machines", fmt::format("none has the role {}", get_process_role_name(role)));
  }
  return machines;
}

LocalClusterOptions read_role_options(FieldReader& reader) {
  using CountParser = IntegerParser<std::uint32_t>;
  return {.workers_per_node = reader.read_optional("workers", CountParser{1, 64}).value_or(1),
          .node_bits_per_second = reader.read_optional("node_rate", parse_bit_rate),
          .node_packets_per_second = reader.read_optional("node_packet_rate", parse_packet_rate),
          .frontend_bits_per_second = reader.read_optional("frontend_rate", parse_bit_rate),
          .frontend_packets_per_second =
              reader.read_optional("frontend_packet_rate", parse_packet_rate),
          .failure_timeout = reader.read_optional("failure_timeout", parse_failure_timeout),
          .mtu = reader.read_optional("mtu", CountParser{min_node_mtu, max_link_mtu})
                     .value_or(default_link_mtu)};
}

}  // namespace

Expected<Inventory> read_inventory(FieldReader& reader) {
  Inventory inventory{read_machines(reader), read_role_options(reader)};
  RETURN_IF_ERROR(reader.finish_reading());
  return inventory;
}

}  // namespace ipsecgw
