#include "control_plane/scheduler/incremental_job.h"

namespace ipsecgw {
namespace {

constexpr int units_per_task = 256;

}  // namespace

void IncrementalJob::start_phases(std::vector<Phase> phases, Task on_completion) {
  phases_ = std::move(phases);
  on_completion_ = std::move(on_completion);
  timer_.start_once(0s, [this] { run_task(); });
}

void IncrementalJob::run_task() {
  for (int count = 0; count < units_per_task; ++count) {
    if (phases_.empty()) return std::exchange(on_completion_, nullptr)();
    if (!phases_.front()()) phases_.erase(phases_.begin());
  }
  timer_.start_once(0s, [this] { run_task(); });
}

}  // namespace ipsecgw
