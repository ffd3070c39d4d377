#pragma once

#include <map>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// The time by which nodes assign traffic to hours: the median of the system clocks of the nodes and
// of the scheduler. A node follows it on its monotonic clock, so a minority of wrong clocks changes
// no usage. See journal/usage-copies.md.
class UsageClock {
 public:
  // A node's usage clock is set again if it is further from the median.
  static constexpr Duration tolerance = 3s;
  // Every node sends a reading within this time. A new scheduler waits for them, and forgets older
  // ones.
  static constexpr Duration reading_lifetime = 6s;

  explicit UsageClock(ControllerContext& context) : context_(context) {}

  void handle_reading(const IncarnationId& node, const proto::ClockReading& reading);
  [[nodiscard]] WallTime compute_time();

 private:
  struct Reading {
    TimePoint receive_time;
    WallTime epoch;  // The node's system clock at this controller's monotonic zero.
  };

  ControllerContext& context_;
  TimePoint start_time_ = context_.loop.get_time();
  std::map<IncarnationId, Reading> readings_;
  WallTime median_epoch_;
  TimePoint median_expiry_time_ = TimePoint::min();
};

}  // namespace ipsecgw
