#include "scenario/fault_sampler.h"

#include <algorithm>

namespace ipsecgw::scenario {
namespace {

constexpr std::size_t max_overlapping_fault_count = 4;
constexpr Duration min_fault_gap = 5ms;
constexpr Duration max_fault_gap = 1s;

}  // namespace

Episode FaultSampler::sample_episode() {
  ++episode_count_;
  const bool overlaps = chaos_.overlap_interval && episode_count_ % *chaos_.overlap_interval == 0;
  return overlaps ? sample_overlapping_faults() : sample_isolated_fault();
}

Episode FaultSampler::sample_isolated_fault() {
  if (remaining_faults_.empty()) {
    remaining_faults_ = chaos_.faults;
    std::ranges::shuffle(remaining_faults_, engine_);
  }
  Episode episode{{0s, std::move(remaining_faults_.back())}};
  remaining_faults_.pop_back();
  return episode;
}

Episode FaultSampler::sample_overlapping_faults() {
  Episode episode(2 + engine_() % (max_overlapping_fault_count - 1));
  Duration offset{};
  for (TimedFault& timed : episode) {
    timed = {offset, chaos_.faults[engine_() % chaos_.faults.size()]};
    // Most gaps are short, so that the next fault meets the detection or recovery of this one.
    const Duration gap_limit = peer::sample_duration(engine_, max_fault_gap);
    offset += min_fault_gap + peer::sample_duration(engine_, gap_limit);
  }
  for (auto& [start_offset, fault] : episode) {
    fault.duration =
        offset - start_offset + peer::sample_duration(engine_, fault.duration.value_or(0s));
  }
  return episode;
}

}  // namespace ipsecgw::scenario
