#pragma once

#include <algorithm>
#include <map>

#include "shared/common/identifiers.h"
#include "shared/common/time.h"

namespace ipsecgw {

// Damps the roles of a controller that falls silent and returns repeatedly, as an overloaded one
// does. Each change of a holder adds work, which would otherwise keep the overload going.
class TakeoverBackoff {
 public:
  // Below the factor of a controller without a majority, which must act last.
  static constexpr int max_timeout_factor = 3;

  void record_silence(const IncarnationId& controller, TimePoint current_time) {
    Entry& entry = entries_[controller];
    entry.is_silent = true;
    entry.expiry_time = current_time + retention;
  }
  void record_connection(const IncarnationId& controller) {
    const auto entry = entries_.find(controller);
    if (entry != entries_.end() && std::exchange(entry->second.is_silent, false)) {
      ++entry->second.return_count;
    }
  }
  void remove_expired_entries(TimePoint current_time) {
    std::erase_if(entries_,
                  [&](const auto& entry) { return entry.second.expiry_time <= current_time; });
  }

  // Multiplies the silence after which controller loses its roles.
  [[nodiscard]] int get_timeout_factor(const IncarnationId& controller) const {
    return std::min(1 + count_repeated_returns(controller), max_timeout_factor);
  }
  // Multiplies the time for which controller must be connected before it receives shards.
  [[nodiscard]] int get_handover_factor(const IncarnationId& controller) const {
    return 1 << std::min(2 * count_repeated_returns(controller), max_handover_exponent);
  }

 private:
  static constexpr Duration retention = 1min;
  static constexpr int max_handover_exponent = 5;

  struct Entry {
    int return_count = 0;
    bool is_silent = false;
    TimePoint expiry_time;
  };

  [[nodiscard]] int count_repeated_returns(const IncarnationId& controller) const {
    const auto entry = entries_.find(controller);
    return entry == entries_.end() ? 0 : std::max(entry->second.return_count - 1, 0);
  }

  std::map<IncarnationId, Entry> entries_;
};

}  // namespace ipsecgw
