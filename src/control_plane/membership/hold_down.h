#pragma once

#include <map>

#include "shared/common/identifiers.h"
#include "shared/common/liveness_monitor.h"

namespace ipsecgw {

// Delays the return of evicted processes, which would otherwise get traffic that they cannot carry.
// A restarted process has another incarnation, and so no delay.
class HoldDown {
 public:
  // liveness must outlive this object.
  explicit HoldDown(const LivenessMonitor& liveness) : liveness_(liveness) {}

  // Holds member down for min_duration, or for twice as long as the last time if that was recent.
  // join_revision identifies the membership that ends, because an eviction can be retried.
  void record_eviction(const IncarnationId& member, Revision join_revision, Duration min_duration) {
    const LivenessTimings& timings = liveness_.get_timings();
    Entry& entry = entries_[member];
    if (entry.join_revision != 0 && entry.join_revision != join_revision) {
      entry.duration =
          std::min(std::max(2 * entry.duration, timings.settle_time), timings.max_hold_down);
    }
    entry.join_revision = join_revision;
    entry.duration = std::max(entry.duration, min_duration);
    extend_hold_down(member, entry.duration);
  }

  void extend_hold_down(const IncarnationId& member, Duration remaining_time) {
    Duration& end_time = entries_[member].end_time;
    end_time = std::max(end_time, liveness_.get_observed_time() + remaining_time);
  }

  void remove_expired_entries() {
    std::erase_if(entries_, [this](const auto& entry) {
      return liveness_.get_observed_time() >=
             entry.second.end_time + liveness_.get_timings().hold_down_reset_time;
    });
  }

  [[nodiscard]] bool is_held_down(const IncarnationId& member) const {
    const auto iterator = entries_.find(member);
    return iterator != entries_.end() && liveness_.get_observed_time() < iterator->second.end_time;
  }

 private:
  struct Entry {
    Revision join_revision = 0;
    Duration duration{};
    Duration end_time{};
  };

  const LivenessMonitor& liveness_;
  std::map<IncarnationId, Entry> entries_;
};

}  // namespace ipsecgw
