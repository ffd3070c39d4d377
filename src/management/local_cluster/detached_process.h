// Processes that outlive the one that starts them.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "shared/common/error.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/time.h"

namespace ipsecgw {

// Names one process for all time, although the kernel reuses PIDs.
struct ProcessIdentity {
  pid_t pid = 0;           // Zero if there is no process.
  std::string start_time;  // The boot ID and the clock ticks since that boot.
};

// Runs command in a new session, with default signal handling, no inherited file descriptors, and
// its output appended to log_path. command[0] is searched in PATH if it has no slash.
[[nodiscard]] Expected<ProcessIdentity> spawn_detached_process(
    std::vector<std::string> command, std::vector<std::string> environment,
    const std::filesystem::path& log_path);

// Refers to the process with the given identity or, if that no longer exists, to no process.
class ProcessHandle {
 public:
  [[nodiscard]] static Expected<ProcessHandle> open(const ProcessIdentity& identity);

  // Returns false if the process no longer exists or belongs to another user.
  bool send_signal(int signal_number) const;

  // Returns whether the process has exited within timeout. Reaps it if it is a child of the caller.
  [[nodiscard]] bool wait_for_exit(Duration timeout) const;
  [[nodiscard]] bool is_running() const { return !wait_for_exit(Duration::zero()); }

 private:
  explicit ProcessHandle(FileDescriptor pidfd) : pidfd_(std::move(pidfd)) {}

  FileDescriptor pidfd_;
};

[[nodiscard]] bool is_running(const ProcessIdentity& identity);
// A process that has attached BPF programs can take seconds to exit, even after SIGKILL.
[[nodiscard]] bool is_exiting(const ProcessIdentity& identity);

// Kills the process unless it exits within grace_period, and waits for its exit.
[[nodiscard]] Expected<void> kill_process(const ProcessIdentity& identity, Duration grace_period);

}  // namespace ipsecgw
