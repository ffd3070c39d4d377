#include "shared/capacity/core_rotation.h"

#include <algorithm>
#include <random>

#include "shared/common/error.h"

namespace ipsecgw {

CoreRotation::CoreRotation() {
  IPSECGW_CHECK(sched_getaffinity(0, sizeof(original_mask_), &original_mask_) == 0, "errno={}",
                errno);
  for (int index = 0; index < CPU_SETSIZE; ++index) {
    if (CPU_ISSET(index, &original_mask_)) core_indexes_.push_back(index);
  }
  std::shuffle(core_indexes_.begin(), core_indexes_.end(), std::random_device());
}

CoreRotation::~CoreRotation() { sched_setaffinity(0, sizeof(original_mask_), &original_mask_); }

// The thread stays on its core if the cgroup has lost the next one.
void CoreRotation::move_to_next_core() {
  const int index = core_indexes_[move_count_++ % core_indexes_.size()];
  cpu_set_t mask{};
  CPU_SET(index, &mask);
  sched_setaffinity(0, sizeof(mask), &mask);
}

}  // namespace ipsecgw
