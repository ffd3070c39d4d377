#pragma once

#include <algorithm>
#include <ctime>

#include "shared/common/time.h"

namespace ipsecgw {

// Returns the user and system time of the calling thread, which excludes its waits for a core.
[[nodiscard]] inline Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Limits a thread to a share of a core, as a cgroup quota does, but without privilege. Sans-I/O.
class CpuThrottle {
 public:
  // A throttled thread sleeps this long, so that it does not spend its share on wake-ups.
  static constexpr Duration period = 10ms;

  // cpu_share is in (0, 1].
  explicit CpuThrottle(double cpu_share) : cpu_share_(cpu_share) {}

  // Takes the thread's total CPU time, and returns when it may run again.
  [[nodiscard]] TimePoint charge_cpu_time(Duration total_cpu_time, TimePoint current_time) {
    // The second period of credit makes up for a late wake-up.
    charged_until_ =
        std::max(charged_until_, current_time - 2 * period) +
        std::chrono::duration_cast<Duration>((total_cpu_time - cpu_time_) / cpu_share_);
    cpu_time_ = total_cpu_time;
    return charged_until_ > current_time ? charged_until_ + period : current_time;
  }

 private:
  double cpu_share_;
  Duration cpu_time_{};
  TimePoint charged_until_;
};

}  // namespace ipsecgw
