// Running programs in this process or in a child. command[0] is searched in PATH if it has no
// slash, and the program inherits only the standard file descriptors.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "shared/common/error.h"

namespace ipsecgw {

// Returns a null-terminated array that aliases strings.
[[nodiscard]] std::vector<char*> make_pointer_array(std::vector<std::string>& strings);

// Replaces the program of this process, which keeps its PID. Returns only on failure.
[[nodiscard]] tl::unexpected<Error> execute_command(std::vector<std::string> command);

// Starts a child that leads a new session, in the root directory and with default signal handling.
// Its output is appended to log_path, or is inherited if that is empty.
[[nodiscard]] Expected<pid_t> spawn_session(std::vector<std::string> command,
                                            char* const* environment,
                                            const std::string& log_path = "",
                                            const std::string& input_path = "/dev/null");

// Keeps the memory of this process, and of every program that it runs, out of core dumps. Parts of
// /proc/PID of this process, such as fd/, are then readable only with CAP_SYS_PTRACE.
[[nodiscard]] Expected<void> disable_core_dumps();

// Runs this process's command line again, as a new incarnation that keeps no state and no key.
[[noreturn]] void restart_process(std::string_view reason);

// A child that is killed when this object is destroyed or the thread that started it ends.
class ChildProcess {
 public:
  explicit ChildProcess(std::vector<std::string> command);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  // Also false if the program could not be started.
  [[nodiscard]] bool is_running();

 private:
  pid_t pid_ = -1;
};

// Returns the free pages of the heap to the kernel, if the allocator is jemalloc.
void release_free_memory();

}  // namespace ipsecgw
