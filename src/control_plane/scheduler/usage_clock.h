#pragma once

#include "control_plane/store/usage_records.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// Selects the hour in which usage counts. It is that of the wall clock, unless a step of the clock
// would reopen a closed hour, or the nodes' clocks have not followed it. See
// journal/final-hour-after-clock-step.md.
class UsageClock {
 public:
  // Both arguments must outlive this object.
  UsageClock(const EventLoop& loop, const ClusterState& state);

  void record_node_time(const OwnerId& owner, WallTime time);
  // Returns the previous hour, if no scheduler has ended it and it is not about to be final.
  [[nodiscard]] std::optional<UnixHour> find_resumable_hour();
  // Selects and returns hour, which find_resumable_hour() has returned since select_hour() ran.
  [[nodiscard]] UnixHour resume_hour(UnixHour hour) { return selected_hour_ = hour; }
  [[nodiscard]] UnixHour select_hour();
  // Adds a write if the store lacks an hour that select_hour() has left for a later one.
  void add_ended_hour(Transaction& transaction);

 private:
  struct ClockReading {
    WallTime wall_time;
    TimePoint time;

    [[nodiscard]] bool agrees_with(const ClockReading& other) const;
  };

  [[nodiscard]] WallTime read_wall_time();
  [[nodiscard]] bool is_closed(UnixHour hour) const;

  const EventLoop& loop_;
  const ClusterState& state_;
  ClockReading trusted_reading_{loop_.get_wall_time(), loop_.get_time()};
  std::map<OwnerId, ClockReading> node_readings_;
  UnixHour clock_hour_ = 0;  // Of the latest call.
  UnixHour selected_hour_ = 0;
  TimePoint clock_hour_end_ = TimePoint::min();  // Unless the wall clock steps.
  // When each left hour ends, which is in the future if a step of the clock has left it.
  std::map<UnixHour, TimePoint> unstored_hour_ends_;
};

}  // namespace ipsecgw
