#include "management/local_cluster/detached_process.h"

#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>

#include "shared/common/file.h"
#include "shared/common/process.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

// number is that of proc(5), and above 2.
Expected<std::uint64_t> read_status_field(pid_t pid, std::size_t number) {
  ASSIGN_OR_RETURN(const std::string status, read_text_file(fmt::format("/proc/{}/stat", pid)));
  // Field 2 is the command name, which may contain spaces.
  const std::vector<std::string> fields = absl::StrSplit(status.substr(status.rfind(')')), ' ');
  return std::stoull(fields.at(number - 2));
}

Expected<std::string> read_start_time(pid_t pid) {
  constexpr std::size_t start_time_field = 22;
  ASSIGN_OR_RETURN(const std::string boot_id, read_text_file("/proc/sys/kernel/random/boot_id"));
  ASSIGN_OR_RETURN(const std::uint64_t tick_count, read_status_field(pid, start_time_field));
  return fmt::format("{}/{}", trim_whitespace(boot_id), tick_count);
}

}  // namespace

Expected<ProcessIdentity> spawn_detached_process(std::vector<std::string> command,
                                                 std::vector<std::string> environment,
                                                 const std::filesystem::path& log_path) {
  ProcessIdentity identity;
  ASSIGN_OR_RETURN(identity.pid, spawn_session(std::move(command),
                                               make_pointer_array(environment).data(), log_path));
  ASSIGN_OR_RETURN(identity.start_time, read_start_time(identity.pid));
  return identity;
}

Expected<ProcessHandle> ProcessHandle::open(const ProcessIdentity& identity) {
  // The descriptor pins one process, so the comparison that follows it cannot become stale.
  FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, identity.pid, 0)));
  const int error_number = pidfd.is_open() ? 0 : errno;
  if (error_number == ESRCH || read_start_time(identity.pid) != identity.start_time) {
    return ProcessHandle(FileDescriptor(-1));
  }
  if (pidfd.is_open()) return ProcessHandle(std::move(pidfd));
  errno = error_number;
  return make_system_error("pidfd_open");
}

bool ProcessHandle::send_signal(int signal_number) const {
  return pidfd_.is_open() &&
         syscall(SYS_pidfd_send_signal, pidfd_.get_value(), signal_number, nullptr, 0) == 0;
}

bool ProcessHandle::wait_for_exit(Duration timeout) const {
  if (!pidfd_.is_open()) return true;
  pollfd request{.fd = pidfd_.get_value(), .events = POLLIN};
  const int timeout_ms = std::max(0, static_cast<int>(to_milliseconds(timeout)));
  if (TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) <= 0) return false;
  siginfo_t status;
  waitid(P_PIDFD, pidfd_.get_value(), &status, WEXITED | WNOHANG);
  return true;
}

bool is_running(const ProcessIdentity& identity) {
  // open() fails only for a process that exists.
  const Expected<ProcessHandle> handle = ProcessHandle::open(identity);
  return !handle || handle->is_running();
}

bool is_exiting(const ProcessIdentity& identity) {
  constexpr std::size_t flags_field = 9;
  constexpr std::size_t pending_signals_field = 31;
  constexpr std::uint64_t exit_flags = 0x404;  // PF_SIGNALED and PF_EXITING.
  const auto has_any_bit = [&](std::size_t field, std::uint64_t mask) {
    return (read_status_field(identity.pid, field).value_or(0) & mask) != 0;
  };
  return is_running(identity) && (has_any_bit(pending_signals_field, 1U << (SIGKILL - 1U)) ||
                                  has_any_bit(flags_field, exit_flags));
}

Expected<void> kill_process(const ProcessIdentity& identity, Duration grace_period) {
  constexpr Duration kill_timeout = 30s;
  ASSIGN_OR_RETURN(const ProcessHandle handle, ProcessHandle::open(identity));
  if (handle.wait_for_exit(grace_period)) return {};
  if (handle.wait_for_exit(handle.send_signal(SIGKILL) ? kill_timeout : 0s)) return {};
  return make_error(ErrorCode::internal, "cannot kill the process with PID {}", identity.pid);
}

}  // namespace ipsecgw
