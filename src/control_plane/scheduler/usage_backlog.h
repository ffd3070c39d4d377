#pragma once

#include <set>

#include "control_plane/scheduler/usage_clock.h"

namespace ipsecgw {

// If no scheduler ran at the end of the previous hour, the nodes still have traffic of it. A chunk
// has one open hour, so a new scheduler takes those reports from every node before any later one.
// See journal/outage-usage-in-later-hour.md.
class UsageBacklog {
 public:
  static constexpr Duration timeout = 10s;
  // A longer interval between calls means that the process was paused.
  static constexpr Duration max_call_interval = 12s;

  // The arguments must outlive this object.
  UsageBacklog(const EventLoop& loop, const ClusterState& state, UsageClock& clock)
      : loop_(loop), state_(state), clock_(clock) {}

  // Returns the previous hour while a node may have more reports of it.
  [[nodiscard]] std::optional<UnixHour> find_pending_hour();
  // owner has no further report of that hour.
  void finish_owner(const OwnerId& owner);

 private:
  void start_after_outage();

  const EventLoop& loop_;
  const ClusterState& state_;
  UsageClock& clock_;
  TimePoint next_call_deadline_ = TimePoint::min();
  TimePoint deadline_;
  std::optional<UnixHour> hour_;
  std::set<OwnerId> pending_owners_;
};

}  // namespace ipsecgw
