// cluster.json in the state directory: the processes of a local cluster and their addresses.
#pragma once

#include "management/cluster_layout/role_file.h"
#include "management/local_cluster/detached_process.h"
#include "management/local_cluster/local_cluster.h"

namespace ipsecgw {

struct ProcessRecord {
  ProcessRole role = ProcessRole::node;
  std::uint32_t number = 0;  // From 1, in its role.
  std::uint16_t first_port = 0;
  ProcessIdentity identity;  // Of its latest start.

  [[nodiscard]] std::string get_name() const;
  [[nodiscard]] bool is_running() const;
};

// The machines of a cluster on the direct path. See machine_network.h.
struct MachineNetwork {
  static constexpr std::uint32_t index_count = 2048;

  std::uint32_t index = 0;  // Selects the names of its links, and a /21 in 127.128.0.0/10.
  std::uint32_t edge_mtu = 0;
  // The process that holds the namespace of each machine, by the machine's number.
  std::map<std::uint32_t, ProcessIdentity> holders;
};

// Each cluster has its own random /29 of loopback addresses, and ports below the ephemeral range.
// So no other cluster or client socket takes its ports, whether it is starting or stopped.
struct Manifest {
  // Returns a manifest with new addresses and no processes.
  [[nodiscard]] static Expected<Manifest> create();
  // Fails with not_found if directory has no manifest.
  [[nodiscard]] static Expected<Manifest> load(const std::filesystem::path& directory);
  [[nodiscard]] Expected<void> save(const std::filesystem::path& directory) const;

  // Sets options, and adds and removes process records to match. The others keep their ports.
  [[nodiscard]] Expected<void> apply_options(const LocalClusterOptions& new_options);

  [[nodiscard]] Expected<ProcessRecord*> find_process(std::string_view name);
  [[nodiscard]] std::string get_failure_domain(const ProcessRecord& process) const;
  // Empty without zones.
  [[nodiscard]] std::string get_rack(const ProcessRecord& process) const;
  // Returns nullopt unless process runs in the network namespace of a machine.
  [[nodiscard]] std::optional<std::uint32_t> get_machine_number(const ProcessRecord& process) const;
  [[nodiscard]] LocalMachine get_machine(std::uint32_t number) const;
  // Has the address of every process on a machine, or with a DPDK port.
  [[nodiscard]] IpPrefix get_machine_prefix() const;
  // Together they contain the address of every process.
  [[nodiscard]] std::vector<IpPrefix> list_internal_prefixes() const;
  [[nodiscard]] ProcessLayout get_layout(const ProcessRecord& process) const;
  [[nodiscard]] ClusterLayout get_cluster_layout() const;
  [[nodiscard]] EdgeEndpoints get_edge_endpoints() const;
  // Fails if an edge endpoint is in use. Front ends set SO_REUSEPORT, so they would not notice
  // that they share it with another cluster.
  [[nodiscard]] Expected<void> check_edge_endpoints() const;

  std::filesystem::path executable;
  LocalClusterOptions options;
  IpAddress internal_address;  // The default gateway and VXLAN addresses follow it.
  std::uint16_t first_edge_port = 0;
  std::vector<ProcessRecord> processes;  // Ordered by role and number.
  MachineNetwork network;
};

}  // namespace ipsecgw
