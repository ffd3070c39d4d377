// A whole cluster on this machine, as detached processes that a state directory describes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "control_plane/api/client.h"
#include "control_plane/placement/pool_options.h"
#include "shared/common/address.h"
#include "shared/common/time.h"

namespace ipsecgw {

enum class ProcessRole { store, controller, frontend, node };

[[nodiscard]] std::string_view get_process_role_name(ProcessRole role);

// An unset field has the default of the role's configuration file.
enum class LocalEdge : std::uint8_t { sockets, xdp, xdp_generic };
inline const std::vector<std::string_view> local_edge_names{"sockets", "xdp", "xdp-generic"};

struct LocalClusterOptions {
  std::uint32_t node_count = 4;
  PoolOptions pool;
  Duration node_start_delay{};  // Stands in for the boot time of a machine.
  std::uint32_t controller_count = 3;
  std::uint32_t frontend_count = 2;
  std::uint32_t workers_per_node = 1;
  std::uint32_t nodes_per_failure_domain = 1;
  std::optional<std::uint64_t> node_bits_per_second;  // Capacity of each node.
  std::optional<std::uint64_t> node_packets_per_second;
  std::optional<double> node_cpu_limit;
  std::optional<std::uint64_t> frontend_bits_per_second;  // Capacity of each front end.
  std::optional<std::uint64_t> frontend_packets_per_second;
  std::optional<Duration> failure_timeout;
  std::optional<Duration> batch_interval;
  std::optional<Duration> node_batch_interval;  // Overrides batch_interval.
  std::optional<Duration> ledger_interval;
  std::optional<bool> uses_ledger_hedging;
  std::optional<bool> uses_vxlan_gro;
  std::uint32_t mtu = 9000;  // Of the internal network, which is the loopback interface.
  // Each uses the standard ports if it is set, and otherwise a loopback address and free ports.
  std::optional<IpAddress> gateway_address;
  std::optional<IpAddress> vxlan_address;
  LocalEdge edge = LocalEdge::sockets;  // The others need both addresses.
  bool accepts_raw_esp = false;
  // If set, the processes of each role are assigned round-robin to the failure domains "machine-1"
  // to "machine-N", and nodes_per_failure_domain does not apply.
  std::optional<std::uint32_t> machine_count;
  // If set, each process starts as `wrapper NAME COMMAND...`, and the wrapper must exec COMMAND.
  std::optional<std::string> wrapper;

  bool operator==(const LocalClusterOptions&) const = default;
};

// Reads pool and node_start_delay into options. min_nodes defaults to a "nodes" field of reader.
void read_scaling_options(FieldReader& reader, LocalClusterOptions& options);

struct LocalProcess {
  std::string name;  // The role and a number from 1: "node-3".
  ProcessRole role = ProcessRole::node;
  std::string failure_domain;
  std::optional<pid_t> pid;  // Unset if the process has exited.
  Endpoint metrics_endpoint;
  std::filesystem::path log_path;
  IpAddress data_address;                   // Of its links and ledger, if its role has them.
  std::vector<std::uint16_t> server_ports;  // The TCP ports reserved for it, besides metrics.
};

// A handle to a state directory. Destroying it leaves the cluster running. Every method reads the
// directory again, and changes hold a file lock, so any thread or process may call them.
class LocalCluster {
 public:
  // Starts every process that is not running, and returns when the cluster is ready. executable is
  // the path of `ipsecgw`. The credentials, ports and store of an earlier cluster in
  // state_directory are kept, but options may differ from its options only if it is stopped.
  // A failed call stops the processes that it started, and reports the cause from their logs.
  [[nodiscard]] static Expected<LocalCluster> start(const std::filesystem::path& state_directory,
                                                    const std::filesystem::path& executable,
                                                    const LocalClusterOptions& options);
  // Fails with not_found unless a cluster, running or not, was started in state_directory.
  [[nodiscard]] static Expected<LocalCluster> open(const std::filesystem::path& state_directory);

  [[nodiscard]] const std::filesystem::path& get_state_directory() const { return directory_; }
  [[nodiscard]] std::filesystem::path get_config_path(const std::string& process_name) const;
  [[nodiscard]] Expected<LocalClusterOptions> get_options() const;
  [[nodiscard]] Expected<ApiClientConfig> get_api_config() const;
  [[nodiscard]] Expected<std::vector<LocalProcess>> list_processes() const;

  // Fails if the process has exited, so it never signals another process that reuses the PID.
  [[nodiscard]] Expected<void> signal_process(std::string_view name, int signal_number) const;
  // Kills the process if it is running, and starts it again. Does not wait until it has joined.
  [[nodiscard]] Expected<LocalProcess> restart_process(std::string_view name) const;
  // Starts a node with the next number. Does not wait until it has joined.
  [[nodiscard]] Expected<LocalProcess> add_node() const;

  // The two operations of the local provisioner. Each succeeds if it has nothing to do, and fails
  // as soon as no controller runs, so that none outlives stop(). A stopped node is not listed.
  [[nodiscard]] Expected<void> start_node(std::string_view name) const;
  [[nodiscard]] Expected<void> stop_node(std::string_view name) const;

  // Returns when every process has exited, including suspended ones. Keeps the files.
  [[nodiscard]] Expected<void> stop() const;

 private:
  explicit LocalCluster(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::filesystem::path directory_;
};

}  // namespace ipsecgw
