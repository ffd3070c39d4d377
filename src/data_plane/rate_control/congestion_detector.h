// Decides from the delay in its receive buffers whether a packet thread is overloaded.
#pragma once

#include <cstdint>
#include <optional>

#include "shared/common/time.h"

namespace ipsecgw {

// An overload has ended when it has shown no sign for this long.
inline constexpr Duration overload_timeout = 1s;

enum class QueueState : std::uint8_t {
  clear,
  backlogged,  // There is a standing queue, but it drains or is not yet known to be an overload.
  congested,
};

// As in CoDel (RFC 8289), the standing queue is the minimum delay of an interval. A stall of the
// thread also leaves one, but that queue then shrinks, and the queue of an overload does not. A
// queue that grows slowly is tolerated while it is short, because a core's speed varies.
class CongestionDetector {
 public:
  static constexpr Duration interval = 10ms;

  // Call it once per iteration of the thread. queue_delay is that of the newest datagram read, or
  // zero if there was none, and work is the cost of the iteration, in the unit of PacketCost.
  // Returns a state at the end of each interval.
  [[nodiscard]] std::optional<QueueState> record_iteration(Duration queue_delay, double work,
                                                           TimePoint current_time);

  // Returns the actual length of the interval that ended last.
  [[nodiscard]] Duration get_last_interval() const { return last_interval_; }

 private:
  // The history of the current standing queue.
  struct QueueTrend {
    Duration max_delay{};
    Duration min_delay{};   // Since max_delay was reached.
    TimePoint change_time;  // Of either.
    int max_delay_count = 0;
    int fast_growth_count = 0;  // Consecutive intervals.
  };

  void update_trend(TimePoint current_time);
  [[nodiscard]] QueueState classify_interval(TimePoint current_time) const;

  TimePoint start_time_;
  Duration last_interval_{};
  double work_ = 0;
  Duration standing_delay_{};
  Duration previous_standing_delay_{};
  QueueTrend trend_;
  TimePoint overload_end_time_;
};

}  // namespace ipsecgw
