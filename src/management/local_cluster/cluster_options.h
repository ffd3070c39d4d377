// The options of a local cluster. `cluster up`, scenarios and cluster.json give them the same
// names.
#pragma once

#include "control_plane/placement/pool_options.h"
#include "management/cluster_layout/role_settings.h"
#include "shared/common/address.h"

namespace ipsecgw {

// With nodes, front end N runs on the Nth machine of nodes. That requires the direct path.
enum class FrontendPlacement : std::uint8_t { separate, nodes };

struct LocalClusterOptions {
  std::uint32_t node_count = 4;
  std::uint32_t controller_count = 3;
  std::uint32_t frontend_count = 2;
  std::uint32_t nodes_per_failure_domain = 1;
  // If set, the processes of each role are assigned round-robin to the failure domains "machine-1"
  // to "machine-N", and nodes_per_failure_domain does not apply.
  std::optional<std::uint32_t> machine_count;
  // If set, the processes of each role are assigned round-robin to "zone-1" to "zone-N", and
  // nodes_per_failure_domain nodes of a zone share a rack.
  std::optional<std::uint32_t> zone_count;
  Duration node_start_delay{};  // Stands in for the boot time of a machine.
  // The internal network is the loopback interface.
  SettingValues settings{std::map<std::string, std::string>{{"mtu", "9000"}}};

  // Each uses the standard ports if it is set, and otherwise a loopback address and free ports.
  std::optional<IpAddress> gateway_address;
  std::optional<IpAddress> vxlan_address;
  FrontendPlacement frontend_placement = FrontendPlacement::separate;

  // If set, each process starts as `wrapper NAME COMMAND...`, and the wrapper must exec COMMAND.
  std::optional<std::string> wrapper;

  bool operator==(const LocalClusterOptions&) const = default;

  [[nodiscard]] PoolOptions get_pool_options() const;
  // Whether nodes send for themselves, as they also do on DPDK.
  [[nodiscard]] bool uses_direct_path() const;
  [[nodiscard]] bool uses_dpdk() const;
  // Returns the number, from 1, of the machine, failure domain or rack of a node.
  [[nodiscard]] std::uint32_t get_machine_number(std::uint32_t node_number) const;
  // Whether each node has a front end on its machine, which starts and stops with it.
  [[nodiscard]] bool has_frontend_per_node() const {
    return frontend_placement == FrontendPlacement::nodes && frontend_count == node_count &&
           !machine_count;
  }
};

// Each replaces the options that reader has: those up to settings, or the addresses and the edge.
// With max_nodes, min_nodes defaults to a "nodes" field of reader, and likewise for front ends.
void read_process_options(FieldReader& reader, LocalClusterOptions& options);
void read_edge_options(FieldReader& reader, LocalClusterOptions& options);

// The form of all options in cluster.json.
[[nodiscard]] nlohmann::json encode_stored_options(const LocalClusterOptions& options);
[[nodiscard]] LocalClusterOptions read_stored_options(FieldReader& reader);

}  // namespace ipsecgw
