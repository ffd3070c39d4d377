#include "fault/cpu_starvation.h"

#include <sched.h>
#include <unistd.h>

#include <csignal>

#include "management/local_cluster/core_partition.h"
#include "management/local_cluster/detached_process.h"

namespace ipsecgw::fault {
namespace {

constexpr Duration exit_timeout = 30s;

// Skips a process or thread that has exited.
void set_affinity(pid_t pid, const cpu_set_t& cores) {
  std::error_code error;
  std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error);
  for (; task != end(task); task.increment(error)) {
    sched_setaffinity(std::stoi(task->path().filename()), sizeof(cores), &cores);
  }
}

void set_affinity(const std::vector<LocalProcess>& processes, const cpu_set_t& cores) {
  for (const LocalProcess& process : processes) {
    if (process.pid) set_affinity(*process.pid, cores);
  }
}

// A thread would not do, because the kernel may divide a core between sessions first.
Expected<ProcessHandle> start_competitor(const cpu_set_t& cores) {
  ASSIGN_OR_RETURN(
      const ProcessIdentity identity,
      spawn_detached_process({"sh", "-c", "while kill -0 $PPID; do :; done"}, {}, "/dev/null"));
  sched_setaffinity(identity.pid, sizeof(cores), &cores);
  return ProcessHandle::open(identity);
}

}  // namespace

Expected<Repair> starve_processes(const std::vector<LocalProcess>& processes,
                                  unsigned competitor_count) {
  cpu_set_t all_cores{};
  for (const int index : get_process_cores()) CPU_SET(index, &all_cores);
  cpu_set_t one_core{};
  CPU_SET(sched_getcpu(), &one_core);
  // This process has the load generator, which must keep its rate. On a small or busy machine the
  // kernel would leave some of its threads on one_core.
  cpu_set_t other_cores{};
  CPU_XOR(&other_cores, &all_cores, &one_core);
  set_affinity(getpid(), other_cores);
  const auto competitors = std::make_shared<std::vector<ProcessHandle>>();
  while (competitors->size() < competitor_count) {
    ASSIGN_OR_RETURN(ProcessHandle competitor, start_competitor(one_core));
    competitors->push_back(std::move(competitor));
  }
  set_affinity(processes, one_core);
  return Repair([=]() -> Expected<void> {
    set_affinity(processes, all_cores);
    for (const ProcessHandle& competitor : *competitors) competitor.send_signal(SIGKILL);
    set_affinity(getpid(), all_cores);
    for (const ProcessHandle& competitor : *competitors) {
      if (competitor.wait_for_exit(exit_timeout)) continue;
      return make_error(ErrorCode::internal, "a competing process survived SIGKILL");
    }
    return {};
  });
}

}  // namespace ipsecgw::fault
