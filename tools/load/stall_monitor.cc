#include "load/stall_monitor.h"

#include <sched.h>

#include <fstream>

#include "management/local_cluster/core_partition.h"
#include "shared/common/error.h"

namespace ipsecgw::load {
namespace {

constexpr Duration sleep_interval = 2ms;

// schedstat holds the thread's CPU time and then its time on the run queue, in nanoseconds.
Duration read_run_queue_time(std::ifstream& schedstat) {
  Duration::rep cpu_time = 0;
  Duration::rep run_queue_time = 0;
  schedstat.seekg(0) >> cpu_time >> run_queue_time;
  return Duration(run_queue_time);
}

void watch_cpu(const std::stop_token& stop_token, int cpu_index,
               const std::shared_ptr<checker::StallLog>& log) {
  cpu_set_t cpus{};
  CPU_SET(cpu_index, &cpus);
  if (sched_setaffinity(0, sizeof(cpus), &cpus) != 0) return;  // It has left the process's cpuset.
  std::ifstream schedstat("/proc/thread-self/schedstat");
  Duration run_queue_time = read_run_queue_time(schedstat);
  // A kernel without schedstat cannot tell a stall from load, and then nothing is excused.
  while (schedstat && !stop_token.stop_requested()) {
    const TimePoint due_time = Clock::now() + sleep_interval;
    std::this_thread::sleep_until(due_time);
    const TimePoint wake_time = Clock::now();
    const Duration previous_time = std::exchange(run_queue_time, read_run_queue_time(schedstat));
    const TimePoint stall_end = wake_time - (run_queue_time - previous_time);
    if (stall_end - due_time >= checker::StallLog::min_stall_duration) {
      log->add_stall(cpu_index, {due_time, stall_end});
    }
  }
}

}  // namespace

StallMonitor::StallMonitor(const std::shared_ptr<checker::StallLog>& log) {
  for (const int index : get_process_cores()) threads_.emplace_back(watch_cpu, index, log);
}

}  // namespace ipsecgw::load
