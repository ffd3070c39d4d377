#pragma once

#include "peer/sampling.h"
#include "scenario/event.h"

namespace ipsecgw::scenario {

struct TimedFault {
  Duration start_offset{};
  InjectFault fault;
};

// Faults that start in a healthy cluster, in this order. If there are several, each begins before
// any ends.
using Episode = std::vector<TimedFault>;

// Draws the episodes of a chaos event. Every listed fault occurs alone once before any does twice.
class FaultSampler {
 public:
  // chaos outlives this object.
  FaultSampler(const RunChaos& chaos, std::uint64_t seed) : chaos_(chaos), engine_(seed) {}

  [[nodiscard]] Episode sample_episode();

 private:
  Episode sample_isolated_fault();
  Episode sample_overlapping_faults();

  const RunChaos& chaos_;
  peer::RandomEngine engine_;
  std::vector<InjectFault> remaining_faults_;
  std::uint32_t episode_count_ = 0;
};

}  // namespace ipsecgw::scenario
