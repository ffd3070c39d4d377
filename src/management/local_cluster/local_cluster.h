// A whole cluster on this machine, as detached processes that a state directory describes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "control_plane/api/client.h"
#include "management/local_cluster/cluster_options.h"

namespace ipsecgw {

// A network namespace that stands for a machine on the direct path. See machine_network.h.
struct LocalMachine {
  std::filesystem::path network_namespace;
  // The router's ends of its links.
  std::string internal_link;
  std::string edge_link;
};

struct LocalProcess {
  std::string name;  // The role and a number from 1: "node-3".
  ProcessRole role = ProcessRole::node;
  std::string failure_domain;
  std::optional<pid_t> pid;  // Unset if the process has exited.
  Endpoint metrics_endpoint;
  std::filesystem::path log_path;
  IpAddress data_address;                   // Of its links and ledger, if its role has them.
  std::vector<std::uint16_t> server_ports;  // The TCP ports reserved for it, besides metrics.
  std::optional<LocalMachine> machine;      // Unset if it runs in the namespace of start().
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
