#pragma once

#include <map>
#include <vector>

#include "shared/common/identifiers.h"
#include "shared/common/liveness_monitor.h"

namespace ipsecgw {

// Finds the controllers that a front end can rely on, from their heartbeats.
class ControllerTracker {
 public:
  ControllerTracker(TimePoint start_time, Duration failure_timeout)
      : liveness_(failure_timeout, start_time) {}

  // Call it at least once per heartbeat_interval.
  void advance_time(TimePoint current_time);
  void handle_heartbeat(const IncarnationId& controller, Revision revision);

  // Returns for how long controller has been silent, or behind a revision that another reported,
  // as it is when cut off from the store. The lag of an unknown controller is Duration::max().
  [[nodiscard]] Duration get_lag(const IncarnationId& controller) const;

  // Returns the controllers whose lag is below failure_timeout or, if there are none, those that
  // sent a message within failure_timeout.
  [[nodiscard]] std::vector<IncarnationId> get_responsive_controllers() const;

 private:
  // Times are those of liveness_.
  struct Controller {
    Duration heartbeat_time{};
    Duration progress_time{};      // When it last reached target_revision.
    Revision target_revision = 0;  // The highest that any controller had reported by then.
  };

  LivenessMonitor liveness_;
  Revision highest_revision_ = 0;
  std::map<IncarnationId, Controller> controllers_;
};

}  // namespace ipsecgw
