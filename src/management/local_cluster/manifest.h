// cluster.json in the state directory: the processes of a local cluster and their addresses.
#pragma once

#include "management/local_cluster/detached_process.h"
#include "management/local_cluster/local_cluster.h"

namespace ipsecgw {

// Offsets in the port block of a process. rpc is the control RPC or etcd's client API.
enum class ProcessPort : std::uint16_t { metrics = 0, rpc = 1, rest_api = 2, store_peer = 2 };

struct Machine {
  std::string name;
  IpAddress address;
  std::string failure_domain;
};

struct ProcessRecord {
  ProcessRole role = ProcessRole::node;
  std::uint32_t number = 0;  // From 1, in its role.
  std::uint16_t first_port = 0;
  ProcessIdentity identity;        // Of its latest start.
  std::optional<Machine> machine;  // Only in a deployment, whose manifest is not saved.

  [[nodiscard]] std::string get_name() const;
  [[nodiscard]] bool is_running() const;
  // Clusters can share these loopback addresses, because the kernel chooses the ports on them.
  [[nodiscard]] IpAddress get_data_address() const;
};

struct EdgeEndpoints {
  Endpoint ike;
  Endpoint nat_t;
  Endpoint vxlan;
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
  [[nodiscard]] Endpoint get_endpoint(const ProcessRecord& process, ProcessPort port) const;
  // Returns "address:port" for each process of role.
  [[nodiscard]] std::vector<std::string> list_endpoints(ProcessRole role, ProcessPort port) const;
  [[nodiscard]] EdgeEndpoints get_edge_endpoints() const;
  // Fails if an edge endpoint is in use. Front ends set SO_REUSEPORT, so they would not notice
  // that they share it with another cluster.
  [[nodiscard]] Expected<void> check_edge_endpoints() const;

  std::filesystem::path executable;
  LocalClusterOptions options;
  IpAddress internal_address;  // The default gateway and VXLAN addresses follow it.
  std::uint16_t first_edge_port = 0;
  std::vector<ProcessRecord> processes;  // Ordered by role and number.
};

}  // namespace ipsecgw
