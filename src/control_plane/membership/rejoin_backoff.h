#pragma once

#include <algorithm>
#include <map>

#include "shared/common/identifiers.h"
#include "shared/common/time.h"

namespace ipsecgw {

// Delays the admission of a running node that is evicted again and again. Each time it is active,
// it may be given tunnels that it cannot serve. A restart or a first eviction causes no delay.
class RejoinBackoff {
 public:
  static constexpr Duration min_delay = 1s;
  static constexpr Duration max_delay = 1min;
  // An eviction counts as the first if the node could have been active for this long before it.
  static constexpr Duration reset_time = 5s;

  void record_eviction(const IncarnationId& node, const OwnerId& owner, Duration current_time) {
    std::erase_if(entries_, [&](const auto& entry) {
      return current_time >= entry.second.admission_time + reset_time;
    });
    const auto [iterator, is_first] = entries_.try_emplace(node, Entry{owner, 0s, current_time});
    Entry& entry = iterator->second;
    if (is_first || entry.owner == owner) return;  // The commit of an eviction can be retried.
    const Duration delay = std::clamp(2 * entry.delay, min_delay, max_delay);
    entry = {owner, delay, current_time + delay};
  }

  [[nodiscard]] bool may_join(const IncarnationId& node, Duration current_time) const {
    const auto iterator = entries_.find(node);
    return iterator == entries_.end() || current_time >= iterator->second.admission_time;
  }

 private:
  struct Entry {
    OwnerId owner;
    Duration delay;
    Duration admission_time;
  };

  std::map<IncarnationId, Entry> entries_;
};

}  // namespace ipsecgw
