#include "control_plane/scheduler/incremental_job.h"

namespace ipsecgw {
namespace {

constexpr int min_units_per_task = 256;
constexpr Duration max_task_duration = 10ms;

}  // namespace

void IncrementalJob::start_phases(std::vector<Phase> phases, Task on_completion) {
  phases_ = std::move(phases);
  on_completion_ = std::move(on_completion);
  schedule_task();
}

void IncrementalJob::schedule_task() {
  timer_.start_once(0s, [this, time = loop_.get_time()] { run_task(loop_.get_time() - time); });
}

// A task runs for as long as it has waited, so that a busy event loop does not starve the job.
void IncrementalJob::run_task(Duration wait_time) {
  const TimePoint deadline = loop_.get_time() + std::min(wait_time, max_task_duration);
  for (int count = 0; count < min_units_per_task || loop_.get_time() < deadline; ++count) {
    if (phases_.empty()) return std::exchange(on_completion_, nullptr)();
    if (!phases_.front()()) phases_.erase(phases_.begin());
  }
  schedule_task();
}

}  // namespace ipsecgw
