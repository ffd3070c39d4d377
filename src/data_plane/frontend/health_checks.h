#pragma once

#include <mutex>
#include <optional>

#include "shared/common/metrics.h"
#include "shared/common/time.h"

namespace ipsecgw {

// What decides which machine of a group announces its addresses. Thread-safe.
//
// The checks are separate because only `forwarding` is a reason to withdraw them. When the
// controllers or a node are down, the other checks fail on every machine, and one must carry on.
class HealthChecks {
 public:
  struct Status {
    bool is_edge_open = false;
    bool has_controller = false;
    bool has_current_table = false;
    bool has_outside_links = true;
    std::size_t node_count = 0;
    std::size_t responsive_node_count = 0;

    [[nodiscard]] bool reaches_most_nodes() const { return 2 * responsive_node_count > node_count; }
  };

  struct Results {
    bool is_forwarding = false;
    bool has_controller = false;
    bool reaches_most_nodes = false;
    bool reaches_all_nodes = false;
    bool has_outside_links = false;
  };

  // Every check fails while the latest status is older than status_lifetime.
  //
  // A front end that was stalled or cut off may have been removed, and has an old table. So
  // `most_nodes` passes again only after status_lifetime, and once it has a controller's table.
  explicit HealthChecks(Duration status_lifetime) : status_lifetime_(status_lifetime) {}

  void set_status(const Status& status, TimePoint current_time);
  [[nodiscard]] Results run_checks(TimePoint current_time) const;
  // Has one sample for each check, which is 1 if it passes.
  [[nodiscard]] Metric make_metric(TimePoint current_time) const;

 private:
  const Duration status_lifetime_;
  mutable std::mutex mutex_;
  Status status_;                                 // Guarded by mutex_.
  TimePoint expiry_time_;                         // Guarded by mutex_.
  std::optional<TimePoint> minority_start_time_;  // Guarded by mutex_.
  TimePoint recovery_time_;  // Guarded by mutex_. Until then, `most_nodes` fails.
};

}  // namespace ipsecgw
