#include "management/local_cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <thread>

#include "management/cluster_layout/credentials.h"
#include "management/local_cluster/core_partition.h"
#include "management/local_cluster/machine_network.h"
#include "management/local_cluster/process_launcher.h"
#include "management/local_cluster/readiness.h"
#include "shared/common/file.h"

namespace ipsecgw {
namespace {

namespace fs = std::filesystem;

constexpr Duration termination_timeout = 2s;
constexpr Duration lock_poll_interval = 10ms;

// Defers the signals by which a terminal or a supervisor ends the calling thread's process.
class TerminationSignalBlocker {
 public:
  TerminationSignalBlocker() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, signal_number);
    pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_);
  }
  ~TerminationSignalBlocker() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

// The lock lasts until the result is destroyed.
Expected<FileDescriptor> lock_directory(const fs::path& directory, int operation = LOCK_EX) {
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open() || TEMP_FAILURE_RETRY(flock(lock.get_value(), operation)) != 0) {
    return make_system_error("cannot lock " + directory.string());
  }
  return lock;
}

// Polls, because stop() holds the lock until the controllers and everything else have exited.
Expected<FileDescriptor> lock_running_cluster(const fs::path& directory, Duration delay) {
  const TimePoint earliest_time = Clock::now() + delay;
  const auto is_running_controller = [](const ProcessRecord& process) {
    return process.role == ProcessRole::controller && process.is_running();
  };
  for (Manifest manifest;; std::this_thread::sleep_for(lock_poll_interval)) {
    std::optional<Expected<FileDescriptor>> lock;
    if (Clock::now() >= earliest_time) lock.emplace(lock_directory(directory, LOCK_EX | LOCK_NB));
    if (std::ranges::none_of(manifest.processes, is_running_controller)) {
      ASSIGN_OR_RETURN(manifest, Manifest::load(directory));
      if (std::ranges::none_of(manifest.processes, is_running_controller)) {
        return make_error(ErrorCode::failed_precondition, "the cluster has no running controller");
      }
    }
    if (lock && lock->has_value()) return std::move(*lock);
  }
}

// Returns the named process, and for a node the front end that starts and stops with it, if any.
Expected<std::vector<ProcessRecord*>> find_scaled_processes(Manifest& manifest,
                                                            std::string_view name) {
  ASSIGN_OR_RETURN(ProcessRecord* const node, manifest.find_process(name));
  if (node->role == ProcessRole::frontend &&
      manifest.options.get_pool_options().max_frontend_count > 0) {
    return std::vector{node};
  }
  if (node->role != ProcessRole::node)
    return make_error(ErrorCode::invalid_argument, "{} is not a data node", name);
  if (!manifest.options.has_frontend_per_node()) return std::vector{node};
  ASSIGN_OR_RETURN(
      ProcessRecord* const frontend,
      manifest.find_process(ProcessRecord{ProcessRole::frontend, node->number}.get_name()));
  return std::vector{node, frontend};
}

LocalProcess describe_process(const fs::path& directory, const Manifest& manifest,
                              const ProcessRecord& process) {
  const ProcessLayout layout = manifest.get_layout(process);
  const std::optional<std::uint32_t> machine_number = manifest.get_machine_number(process);
  // A killed process closes its sockets long before the kernel has removed its BPF programs.
  if (is_exiting(process.identity)) std::ignore = kill_process(process.identity, 0s);
  return {.name = layout.name,
          .role = process.role,
          .failure_domain = layout.failure_domain,
          .pid = process.is_running() ? std::optional(process.identity.pid) : std::nullopt,
          .metrics_endpoint = layout.get_endpoint(ProcessPort::metrics),
          .log_path = get_log_path(directory, process),
          .data_address = layout.data_address,
          .server_ports = {layout.get_endpoint(ProcessPort::rpc).port,
                           layout.get_endpoint(ProcessPort::store_peer).port},
          .machine =
              machine_number ? std::optional(manifest.get_machine(*machine_number)) : std::nullopt};
}

// Controllers stop first, so that they do not fail tunnels over between nodes that are stopping.
Expected<void> stop_processes(const std::vector<ProcessRecord>& processes) {
  for (const ProcessRole role :
       {ProcessRole::controller, ProcessRole::frontend, ProcessRole::node, ProcessRole::store}) {
    for (const ProcessRecord& process : processes) {
      if (process.role != role) continue;
      ASSIGN_OR_RETURN(const ProcessHandle handle, ProcessHandle::open(process.identity));
      // etcd has synced every write that it acknowledged. On SIGTERM its leader would only wait
      // for another member to take over.
      handle.send_signal(role == ProcessRole::store ? SIGKILL : SIGTERM);
      handle.send_signal(SIGCONT);
    }
    const TimePoint deadline = Clock::now() + termination_timeout;
    for (const ProcessRecord& process : processes) {
      if (process.role == role)
        RETURN_IF_ERROR(kill_process(process.identity, deadline - Clock::now()));
    }
  }
  return {};
}

Expected<void> remove_unused_machines(const Manifest& manifest) {
  if (std::ranges::any_of(manifest.processes, &ProcessRecord::is_running)) return {};
  return remove_machines(manifest);
}

// Returns the manifest for options, or an error if they cannot be applied. Writes no file.
Expected<Manifest> plan_cluster(const fs::path& directory, const LocalClusterOptions& options) {
  Expected<Manifest> stored = Manifest::load(directory);
  const bool is_new = !stored && stored.error().code == ErrorCode::not_found;
  ASSIGN_OR_RETURN(Manifest manifest, is_new ? Manifest::create() : std::move(stored));
  bool has_running_frontend = false;
  for (const ProcessRecord& process : manifest.processes) {
    if (is_exiting(process.identity)) RETURN_IF_ERROR(kill_process(process.identity, 0s));
    if (!process.is_running()) continue;
    if (options != manifest.options) {
      return make_error(ErrorCode::failed_precondition,
                        "the cluster in {} is running with other options; stop it first with "
                        "`ipsecgw cluster down`",
                        directory.string());
    }
    has_running_frontend |= process.role == ProcessRole::frontend;
  }
  // After a crash, machines may remain that were made for other options.
  RETURN_IF_ERROR(remove_unused_machines(manifest));
  RETURN_IF_ERROR(manifest.apply_options(options));
  if (options.uses_direct_path()) RETURN_IF_ERROR(plan_machine_network(manifest));
  if (!has_running_frontend) RETURN_IF_ERROR(manifest.check_edge_endpoints());
  return manifest;
}

Expected<void> launch_member(const fs::path& directory, const Manifest& manifest,
                             ProcessRecord& process) {
  const ScopedCoreAffinity affinity(partition_cores(manifest.options).get_role_cores(process.role));
  return launch_process(directory, manifest, process);
}

// Appends each process that it starts to started_processes, also if it then fails.
Expected<void> launch_missing_processes(const fs::path& directory, Manifest& manifest,
                                        std::vector<ProcessRecord>& started_processes) {
  const TerminationSignalBlocker blocker;  // A process that is not recorded cannot be stopped.
  std::vector<ProcessRecord*> missing_processes;
  for (ProcessRecord& process : manifest.processes) {
    if (process.is_running()) continue;
    // A node that the autoscaler had added returns too, because its tunnels need the capacity.
    const LocalClusterOptions& options = manifest.options;
    const bool is_scaled =
        process.role == ProcessRole::node || process.role == ProcessRole::frontend;
    const std::uint32_t initial_count =
        process.role == ProcessRole::node ? options.node_count : options.frontend_count;
    if (is_scaled && process.number > initial_count && process.identity.pid == 0) continue;
    // Starting nodes would compete with this for the kernel's lock of network interfaces.
    RETURN_IF_ERROR(prepare_machine(manifest, process));
    missing_processes.push_back(&process);
  }
  for (ProcessRecord* const process : missing_processes) {
    RETURN_IF_ERROR(launch_member(directory, manifest, *process));
    started_processes.push_back(*process);
  }
  return manifest.save(directory);
}

Expected<LocalProcess> launch_and_record(const fs::path& directory, Manifest& manifest,
                                         ProcessRecord& process) {
  const TerminationSignalBlocker blocker;
  const Expected<void> launch_status = prepare_machine(manifest, process).and_then([&] {
    return launch_member(directory, manifest, process);
  });
  if (Expected<void> status = manifest.save(directory); !status) {
    RETURN_IF_ERROR(kill_process(process.identity, 0s));
    return make_unexpected(std::move(status.error()));
  }
  RETURN_IF_ERROR(launch_status);  // Only now, because it may have created a machine.
  return describe_process(directory, manifest, process);
}

}  // namespace

Expected<LocalCluster> LocalCluster::start(const fs::path& state_directory,
                                           const fs::path& executable,
                                           const LocalClusterOptions& options) {
  RETURN_IF_ERROR(create_private_directory(state_directory));
  const fs::path directory = fs::absolute(state_directory);
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(directory));
  ASSIGN_OR_RETURN(Manifest manifest, plan_cluster(directory, options));
  manifest.executable = fs::absolute(executable);
  RETURN_IF_ERROR(manifest.save(directory));  // The certificates depend on its address.
  RETURN_IF_ERROR(
      create_credentials(get_credentials_directory(directory), {manifest.internal_address}));

  LocalCluster cluster(directory);
  std::vector<ProcessRecord> started_processes;
  Expected<void> status = launch_missing_processes(directory, manifest, started_processes);
  if (status) status = route_to_frontend_machines(manifest);
  if (status) status = wait_until_ready(cluster, manifest);
  if (status) return cluster;
  if (needs_restore(cluster, manifest).value_or(false)) {
    std::erase_if(started_processes,
                  [](const ProcessRecord& process) { return process.role == ProcessRole::store; });
    status = make_error(ErrorCode::failed_precondition,
                        "a restore has not finished, or the cluster record is damaged; the store "
                        "members keep running, so run `store restore` and then `cluster up`");
  }
  RETURN_IF_ERROR(stop_processes(started_processes));
  RETURN_IF_ERROR(remove_unused_machines(manifest));
  RETURN_IF_ERROR(manifest.save(directory));  // A new machine may remain.
  return make_unexpected(std::move(status.error()));
}

Expected<LocalCluster> LocalCluster::open(const fs::path& state_directory) {
  RETURN_IF_ERROR(Manifest::load(state_directory));
  return LocalCluster(fs::absolute(state_directory));
}

std::filesystem::path LocalCluster::get_config_path(const std::string& process_name) const {
  return ipsecgw::get_config_path(directory_, process_name);
}

Expected<LocalClusterOptions> LocalCluster::get_options() const {
  ASSIGN_OR_RETURN(const Manifest manifest, Manifest::load(directory_));
  return manifest.options;
}

Expected<ApiClientConfig> LocalCluster::get_api_config() const {
  const fs::path credentials = get_credentials_directory(directory_);
  ASSIGN_OR_RETURN(const Manifest manifest, Manifest::load(directory_));
  ASSIGN_OR_RETURN(const SecretBytes token, read_secret_file(credentials / "api-token"));
  ApiClientConfig config{
      .endpoints = list_endpoints(manifest.get_cluster_layout(), ProcessRole::controller,
                                  ProcessPort::rest_api),
      .token = copy_to_string(token)};
  for (std::string& endpoint : config.endpoints) endpoint.insert(0, "https://");
  ASSIGN_OR_RETURN(config.ca_certificate, read_text_file(credentials / "api-ca.pem"));
  return config;
}

Expected<std::vector<LocalProcess>> LocalCluster::list_processes() const {
  ASSIGN_OR_RETURN(const Manifest manifest, Manifest::load(directory_));
  std::vector<LocalProcess> processes;
  processes.reserve(manifest.processes.size());
  for (const ProcessRecord& process : manifest.processes) {
    if (process.identity.pid == 0) continue;
    processes.push_back(describe_process(directory_, manifest, process));
  }
  return processes;
}

Expected<void> LocalCluster::signal_process(std::string_view name, int signal_number) const {
  ASSIGN_OR_RETURN(Manifest manifest, Manifest::load(directory_));
  ASSIGN_OR_RETURN(const ProcessRecord* process, manifest.find_process(name));
  ASSIGN_OR_RETURN(const ProcessHandle handle, ProcessHandle::open(process->identity));
  if (!handle.is_running() || is_exiting(process->identity))
    return make_error(ErrorCode::failed_precondition, "{} has exited", name);
  if (!handle.send_signal(signal_number)) return make_system_error("pidfd_send_signal");
  return {};
}

Expected<LocalProcess> LocalCluster::restart_process(std::string_view name) const {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(directory_));
  ASSIGN_OR_RETURN(Manifest manifest, Manifest::load(directory_));
  ASSIGN_OR_RETURN(ProcessRecord* const process, manifest.find_process(name));
  RETURN_IF_ERROR(kill_process(process->identity, 0s));
  return launch_and_record(directory_, manifest, *process);
}

Expected<LocalProcess> LocalCluster::add_node() const {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(directory_));
  ASSIGN_OR_RETURN(Manifest manifest, Manifest::load(directory_));
  LocalClusterOptions options = manifest.options;
  if (options.get_pool_options().max_node_count > 0) {
    return make_error(ErrorCode::failed_precondition,
                      "with max_nodes, only the autoscaler adds nodes");
  }
  ++options.node_count;
  RETURN_IF_ERROR(manifest.apply_options(options));
  return launch_and_record(directory_, manifest, manifest.processes.back());
}

Expected<void> LocalCluster::start_node(std::string_view name) const {
  ASSIGN_OR_RETURN(const LocalClusterOptions options, get_options());
  ASSIGN_OR_RETURN(const FileDescriptor lock,
                   lock_running_cluster(directory_, options.node_start_delay));
  ASSIGN_OR_RETURN(Manifest manifest, Manifest::load(directory_));
  ASSIGN_OR_RETURN(const auto processes, find_scaled_processes(manifest, name));
  for (ProcessRecord* process : processes) {
    if (!process->is_running()) RETURN_IF_ERROR(launch_and_record(directory_, manifest, *process));
  }
  if (!options.has_frontend_per_node()) return {};
  RETURN_IF_ERROR(wait_for_edge_sockets(*this, manifest, *processes.back()));
  return route_to_frontend_machines(manifest);
}

Expected<void> LocalCluster::stop_node(std::string_view name) const {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_running_cluster(directory_, 0s));
  ASSIGN_OR_RETURN(Manifest manifest, Manifest::load(directory_));
  ASSIGN_OR_RETURN(const auto processes, find_scaled_processes(manifest, name));
  std::vector<ProcessRecord> running_processes;
  for (ProcessRecord* process : processes) {
    running_processes.push_back(*process);
    process->identity = {};
  }
  RETURN_IF_ERROR(route_to_frontend_machines(manifest));
  RETURN_IF_ERROR(stop_processes(running_processes));
  return manifest.save(directory_);
}

Expected<void> LocalCluster::stop() const {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(directory_));
  ASSIGN_OR_RETURN(const Manifest manifest, Manifest::load(directory_));
  RETURN_IF_ERROR(stop_processes(manifest.processes));
  return remove_machines(manifest);
}

}  // namespace ipsecgw
