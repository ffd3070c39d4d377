// The timing of failure detection, derived from the one configured timeout.
#pragma once

#include "shared/common/observer_clock.h"

namespace ipsecgw {

// Returns the longest time between two datagrams from a worker to a witness.
[[nodiscard]] constexpr Duration get_ledger_heartbeat_interval(Duration failure_timeout) {
  return failure_timeout / 4;
}

// A worker is steady once its rounds have arrived for steady_duration without a gap above max_gap.
// Its machine then evidently has CPU time to spare and its tunnels have traffic, so it is accused
// after half the usual time, but not below 150 ms, which is more than a CPU quota's period.
// Its first heartbeat after the traffic ends is late enough to be a gap.
struct SteadyWorkerTiming {
  explicit constexpr SteadyWorkerTiming(Duration failure_timeout)
      : max_gap(failure_timeout / 12),
        steady_duration(3 * failure_timeout),
        heartbeat_delay(failure_timeout / 8),
        timeout(std::min(failure_timeout, std::max<Duration>(failure_timeout / 2, 150ms))) {}

  Duration max_gap;
  Duration steady_duration;
  Duration heartbeat_delay;
  Duration timeout;
};

// Returns a clock to advance at least once per heartbeat interval. Even two consecutive stalls of
// the observer do not add up to failure_timeout.
[[nodiscard]] inline ObserverClock make_observer_clock(Duration failure_timeout,
                                                       TimePoint current_time) {
  return {current_time, failure_timeout / 3};
}

}  // namespace ipsecgw
