#pragma once

#include <map>
#include <vector>

#include "proto/steering.pb.h"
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
  void set_status(const IncarnationId& controller, const proto::SteeringUpdate& heartbeat);

  // Returns for how long controller has been silent, or behind a revision that another reported,
  // as it is when cut off from the store. The lag of an unknown controller is Duration::max().
  [[nodiscard]] Duration get_lag(const IncarnationId& controller) const;

  // Returns the controllers whose lag is below failure_timeout or, if there are none, those that
  // sent a message within failure_timeout.
  [[nodiscard]] std::vector<IncarnationId> get_responsive_controllers() const;
  // The same without a dedicated scheduler, if min_ike_controller_count others remain.
  [[nodiscard]] std::vector<IncarnationId> list_preferred_controllers() const;
  // Whether a responsive controller would send a whole table.
  [[nodiscard]] bool has_table_source() const;
  // Whether controller reports that it has no source for the changes that others may have made: it
  // does not reach the store, and either lacks known writes or does not reach most controllers.
  [[nodiscard]] bool is_cut_off(const IncarnationId& controller) const;
  // Returns the highest rank and ID of a controller that is not silent, or zeros.
  [[nodiscard]] std::pair<std::uint32_t, IncarnationId> get_highest_rank() const;

 private:
  // Times are those of liveness_.
  struct Controller {
    Duration heartbeat_time{};
    Duration progress_time{};      // When it last reached target_revision.
    Revision target_revision = 0;  // The highest that any controller had reported by then.
    Revision revision = 0;
    std::uint32_t rank = 0;
    bool has_old_configuration = false;
    bool is_dedicated_scheduler = false;
  };

  LivenessMonitor liveness_;
  std::map<IncarnationId, Controller> controllers_;
};

}  // namespace ipsecgw
