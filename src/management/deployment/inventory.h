// An operator's list of machines (docs/configuration.md), parsed and validated.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "management/cluster_layout/process_role.h"
#include "shared/common/address.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw {

// Where the addresses of a front-end group are.
enum class EdgeAddressing {
  local,          // On an interface of every machine of the group.
  keepalived,     // On one of the machines at a time.
  load_balancer,  // On a device that translates them to the machines' own addresses.
  bgp,  // On every machine's loopback interface. Routers spread the flows over the machines.
};

// A front-end machine announces each of its group's addresses to the routers of that side.
struct BgpSessions {
  std::uint32_t local_as = 0;
  std::uint32_t router_as = 0;
  std::vector<IpAddress> peer_routers;
  std::vector<IpAddress> tenant_routers;
};

struct InventoryGroup {
  std::string name;
  IpAddress gateway_address;
  IpAddress vxlan_address;
  EdgeAddressing addressing = EdgeAddressing::local;
  BgpSessions bgp;  // A machine's copy has that machine's values.
  std::map<std::string, std::vector<std::string>> responder_fields;  // For the front ends' files.
};

// For each role, the parts that are merged into its generated file, in that order.
using RoleOverrides = std::map<ProcessRole, std::vector<nlohmann::ordered_json>>;

struct InventoryMachine {
  std::string name;
  IpAddress address;
  MemberLocation location;
  RoleOverrides overrides_by_role;               // Has exactly the machine's roles.
  std::optional<InventoryGroup> frontend_group;  // Set if it has that role.
};

using Inventory = std::vector<InventoryMachine>;

[[nodiscard]] Expected<Inventory> load_inventory(const std::filesystem::path& path);

}  // namespace ipsecgw
