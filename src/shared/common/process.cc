#include "shared/common/process.h"

#include <fcntl.h>
#include <jemalloc/jemalloc.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "shared/common/log.h"

#pragma weak mallctl

namespace ipsecgw {
namespace {

// Allocates nothing, so a forked child may call it.
void execute_arguments(const std::vector<char*>& arguments) {
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  execvp(arguments.front(), arguments.data());
}

}  // namespace

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::transform(strings.begin(), strings.end(), pointers.begin(),
                 [](std::string& string) { return string.data(); });
  return pointers;
}

tl::unexpected<Error> execute_command(std::vector<std::string> command) {
  execute_arguments(make_pointer_array(command));
  return make_system_error("cannot run " + command.front());
}

Expected<pid_t> spawn_session(std::vector<std::string> command, char* const* environment,
                              const std::string& log_path, const std::string& input_path) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, input_path.c_str(), O_RDONLY, 0);
  if (!log_path.empty()) {
    posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0600);
    posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error_number = posix_spawnp(&pid, command.front().c_str(), &actions, &attributes,
                                        make_pointer_array(command).data(), environment);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    errno = error_number;
    return make_system_error("cannot run " + command.front());
  }
  return pid;
}

// execve() resets PR_SET_DUMPABLE, so a program such as etcd has only the first two protections.
// See journal/core-dumps.md.
Expected<void> disable_core_dumps() {
  // The kernel ignores the limit for a pipe in core_pattern, unless it is exactly 1.
  rlimit limit{};
  getrlimit(RLIMIT_CORE, &limit);
  limit.rlim_cur = std::min<rlim_t>(1, limit.rlim_max);
  if (setrlimit(RLIMIT_CORE, &limit) != 0) return make_system_error("cannot set RLIMIT_CORE");
  // The file is absent if the kernel has no core dumps or /proc is not mounted.
  std::ofstream("/proc/self/coredump_filter") << 0;
  if (prctl(PR_SET_DUMPABLE, 0) != 0) return make_system_error("cannot clear PR_SET_DUMPABLE");
  return {};
}

void restart_process(std::string_view reason) {
  log_warning("restarting, because {}", reason);
  std::ifstream command_line("/proc/self/cmdline");
  std::vector<std::string> command;
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    command.push_back(argument);
  }
  IPSECGW_CHECK(!command.empty(), "cannot read /proc/self/cmdline");
  log_error("{}", execute_command(std::move(command)).value().message);
  _exit(EXIT_FAILURE);
}

ChildProcess::ChildProcess(std::vector<std::string> command) {
  const std::vector<char*> arguments = make_pointer_array(command);
  const pid_t parent_pid = getpid();
  pid_ = fork();
  if (pid_ != 0) return;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid) {
    execute_arguments(arguments);
  }
  _exit(EXIT_FAILURE);
}

ChildProcess::~ChildProcess() {
  if (!is_running()) return;
  kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

bool ChildProcess::is_running() {
  if (pid_ > 0 && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = -1;
  return pid_ > 0;
}

void release_free_memory() {
  if (mallctl == nullptr) return;
  mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr, 0);
}

}  // namespace ipsecgw
