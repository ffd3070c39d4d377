#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "data_plane/frontend/direct/steering_program_maps.h"
#include "shared/common/time.h"

namespace ipsecgw {

// Tells, without blocking, when the runs of the steering program that may have read an old target
// have ended.
class SteeringFence {
 public:
  // The kernel sends a packet after its run has ended, and from that CPU's own transmit queue.
  static constexpr Duration guard_time = 500us;

  explicit SteeringFence(std::span<SteeringCpuState> cpu_states) : cpu_states_(cpu_states) {}

  void start() {
    completion_time_.reset();
    running_cpus_.clear();
    for (SteeringCpuState& cpu : cpu_states_) {
      const std::uint64_t run_sequence = std::atomic_ref(cpu.run_sequence);
      if (run_sequence % 2 == 1) running_cpus_.emplace_back(&cpu, run_sequence);
    }
  }

  // Returns whether the fence is complete.
  [[nodiscard]] bool poll(TimePoint current_time) {
    std::erase_if(running_cpus_, [](const auto& entry) {
      return std::atomic_ref(entry.first->run_sequence) != entry.second;
    });
    if (!running_cpus_.empty()) return false;
    if (!completion_time_) completion_time_ = current_time + guard_time;
    return current_time >= *completion_time_;
  }

 private:
  std::span<SteeringCpuState> cpu_states_;
  std::vector<std::pair<SteeringCpuState*, std::uint64_t>> running_cpus_;
  std::optional<TimePoint> completion_time_;
};

}  // namespace ipsecgw
