#include "management/local_cluster/network_namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <fstream>

#include "shared/common/file.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/process.h"

namespace ipsecgw {
namespace {

// enter_namespace returns zero, or sets errno.
Expected<void> run_after_entering(const std::function<int()>& enter_namespace,
                                  const NamespaceTask& task) {
  const FileDescriptor original(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  if (!original.is_open() || enter_namespace() != 0) {
    return make_system_error("cannot enter a network namespace, which requires root");
  }
  Expected<void> status = task();
  const int result = setns(original.get_value(), CLONE_NEWNET);
  IPSECGW_CHECK(result == 0, "cannot return to the original network namespace: errno={}", errno);
  return status;
}

// Returns a path by which this process, or a child before its execve(), can open file.
std::string get_descriptor_path(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get_value());
}

}  // namespace

Expected<void> run_in_network_namespace(const std::filesystem::path& path,
                                        const NamespaceTask& task) {
  const FileDescriptor target(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!target.is_open()) return make_system_error("cannot open " + path.string());
  return run_after_entering([&] { return setns(target.get_value(), CLONE_NEWNET); }, task);
}

Expected<void> run_in_new_network_namespace(const NamespaceTask& task) {
  return run_after_entering([] { return unshare(CLONE_NEWNET); }, task);
}

Expected<void> run_ip_commands(const std::string& commands) {
  const FileDescriptor input(memfd_create("ip-input", MFD_CLOEXEC));
  const FileDescriptor output(memfd_create("ip-output", MFD_CLOEXEC));
  if (!(std::ofstream(get_descriptor_path(input)) << commands << '\n' << std::flush)) {
    return make_system_error("cannot buffer the commands for ip");
  }
  ASSIGN_OR_RETURN(const pid_t pid,
                   spawn_session({"ip", "-batch", "-"}, environ, get_descriptor_path(output),
                                 get_descriptor_path(input)));
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) < 0) return make_system_error("waitpid");
  if (status == 0) return {};
  ASSIGN_OR_RETURN(const std::string message, read_text_file(get_descriptor_path(output)));
  return make_error(ErrorCode::internal, "ip: {}The commands were:\n{}", message, commands);
}

Expected<void> set_network_sysctl(const std::string& name, int value) {
  const std::string path = "/proc/sys/net/" + name;
  if (std::ofstream(path) << value << std::flush) return {};
  return make_system_error("cannot write " + path);
}

}  // namespace ipsecgw
