// An operator's list of machines (docs/configuration.md), parsed and validated.
#pragma once

#include "management/local_cluster/manifest.h"

namespace ipsecgw {

class FieldReader;

// Where the addresses of a front-end group are.
enum class EdgeAddressing {
  local,          // On an interface of every machine of the group.
  keepalived,     // On one of the machines at a time.
  load_balancer,  // On a device that translates them to the machines' own addresses.
};

struct InventoryGroup {
  std::string name;
  IpAddress gateway_address;
  IpAddress vxlan_address;
  EdgeAddressing addressing = EdgeAddressing::local;
};

struct InventoryMachine {
  Machine machine;
  std::vector<ProcessRole> roles;
  std::optional<InventoryGroup> frontend_group;  // Set if it has that role.
};

struct Inventory {
  std::vector<InventoryMachine> machines;
  LocalClusterOptions options;  // Only the fields that go into role files apply.
};

[[nodiscard]] Expected<Inventory> read_inventory(FieldReader& reader);

}  // namespace ipsecgw
