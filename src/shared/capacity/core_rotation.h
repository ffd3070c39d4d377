#pragma once

#include <sched.h>

#include <vector>

namespace ipsecgw {

// Moves the calling thread over the cores of its affinity mask, in random order, and restores the
// mask on destruction.
class CoreRotation {
 public:
  CoreRotation();
  CoreRotation(const CoreRotation&) = delete;
  CoreRotation& operator=(const CoreRotation&) = delete;
  ~CoreRotation();

  void move_to_next_core();

 private:
  cpu_set_t original_mask_{};
  std::vector<int> core_indexes_;
  std::size_t move_count_ = 0;
};

}  // namespace ipsecgw
