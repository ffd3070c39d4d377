#pragma once

#include <atomic>
#include <span>
#include <utility>
#include <vector>

#include "data_plane/frontend/direct/steering_program_maps.h"
#include "shared/common/time.h"

namespace ipsecgw {

// Tells, without blocking, when the runs of the steering program that may have read an old target
// have ended.
class SteeringFence {
 public:
  // A run has no memory barrier, so other CPUs see its start only after some nanoseconds.
  static constexpr Duration visibility_time = 250us;
  // The kernel sends a packet after its run has ended, and from that CPU's own transmit queue.
  static constexpr Duration guard_time = 500us;

  explicit SteeringFence(std::span<SteeringCpuState> cpu_states) : cpu_states_(cpu_states) {}

  void start() { phase_ = Phase::started; }

  // Returns whether the fence is complete.
  [[nodiscard]] bool poll(TimePoint current_time) {
    if (phase_ == Phase::started)
      enter_phase(Phase::awaits_visibility, current_time + visibility_time);
    if (current_time < deadline_) return false;
    if (phase_ == Phase::awaits_transmission) return true;
    if (std::exchange(phase_, Phase::awaits_runs) == Phase::awaits_visibility) {
      for (SteeringCpuState& cpu : cpu_states_) {
        const std::uint64_t run_sequence = std::atomic_ref(cpu.run_sequence);
        if (run_sequence % 2 == 1) running_cpus_.emplace_back(&cpu, run_sequence);
      }
    }
    std::erase_if(running_cpus_, [](const auto& entry) {
      return std::atomic_ref(entry.first->run_sequence) != entry.second;
    });
    if (running_cpus_.empty()) enter_phase(Phase::awaits_transmission, current_time + guard_time);
    return false;
  }

 private:
  enum class Phase : std::uint8_t { started, awaits_visibility, awaits_runs, awaits_transmission };

  void enter_phase(Phase phase, TimePoint deadline) {
    phase_ = phase;
    deadline_ = deadline;
  }

  std::span<SteeringCpuState> cpu_states_;
  std::vector<std::pair<SteeringCpuState*, std::uint64_t>> running_cpus_;
  Phase phase_ = Phase::started;
  TimePoint deadline_;
};

}  // namespace ipsecgw
