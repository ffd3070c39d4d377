#pragma once

#include "load/run_record.h"
#include "management/local_cluster/local_cluster.h"

namespace ipsecgw::load {

struct ThreadTime {
  std::string name;
  Duration cpu_time{};
};
using ThreadTimes = std::map<std::string, ThreadTime>;  // By thread ID.

// The result is empty if the process has exited.
[[nodiscard]] ThreadTimes read_thread_times(pid_t pid);

// Accumulates the CPU time of the gateway's processes by role, across their exits and restarts.
//
// A process's CPU clock covers user and system time and the softirqs that its own sends raise,
// unless the kernel has CONFIG_IRQ_TIME_ACCOUNTING. Softirqs that the kernel defers cannot be
// attributed, so all of ksoftirqd's time is charged to the gateway.
//
// On the direct path, steering runs in the softirqs that the generator raises. So the whole
// machine's softirq time is charged instead. That is an upper bound, which counts the softirqs of
// the gateway's own sends twice.
class CpuMeter {
 public:
  explicit CpuMeter(std::span<const LocalProcess> processes);

  // A process that exits keeps the time of its last sample.
  void sample_processes(std::span<const LocalProcess> processes);

  // Returns the time that the samples have added since the previous call.
  CpuTimes take_cpu_times() { return std::exchange(cpu_times_, {}); }

 private:
  void sample_process(pid_t pid, std::string_view role);

  std::vector<pid_t> ksoftirqd_pids_;
  std::optional<Duration> last_softirq_time_;  // Only on the direct path.
  std::map<pid_t, Duration> last_samples_;
  CpuTimes cpu_times_;
};

}  // namespace ipsecgw::load
