#include "data_plane/frontend/health_checks.h"

namespace ipsecgw {

void HealthChecks::set_status(const Status& status, TimePoint current_time) {
  const std::scoped_lock lock(mutex_);
  // Nodes that have just joined answer sooner. A table seems current if its publisher is cut off
  // too.
  const bool was_cut_off =
      minority_start_time_ &&
      (!status_.has_current_table || current_time >= *minority_start_time_ + status_lifetime_);
  if (status.node_count == 0 || status.reaches_most_nodes() || !status.is_edge_open) {
    minority_start_time_.reset();
  } else if (!minority_start_time_) {
    minority_start_time_ = current_time;
  }
  const bool was_interrupted =
      status_.is_edge_open && (current_time >= expiry_time_ || was_cut_off);
  const bool awaits_table =
      current_time < recovery_time_ && status.has_controller && !status.has_current_table;
  if (was_interrupted || awaits_table) recovery_time_ = current_time + status_lifetime_;
  status_ = status;
  expiry_time_ = current_time + status_lifetime_;
}

HealthChecks::Results HealthChecks::run_checks(TimePoint current_time) const {
  const std::scoped_lock lock(mutex_);
  if (!status_.is_edge_open || current_time >= expiry_time_) return {};
  return {.is_forwarding = true,
          .has_controller = status_.has_controller,
          .reaches_most_nodes = status_.reaches_most_nodes() && current_time >= recovery_time_,
          .reaches_all_nodes = status_.responsive_node_count == status_.node_count,
          .has_outside_links = status_.has_outside_links};
}

Metric HealthChecks::make_metric(TimePoint current_time) const {
  const Results results = run_checks(current_time);
  const auto make_sample = [](const char* check, bool has_passed) {
    return MetricSample{{{"check", check}}, has_passed ? 1.0 : 0.0};
  };
  return {"ipsecgw_frontend_health",
          "1 while the check passes.",
          MetricType::gauge,
          {make_sample("forwarding", results.is_forwarding),
           make_sample("controller", results.has_controller),
           make_sample("most_nodes", results.reaches_most_nodes),
           make_sample("all_nodes", results.reaches_all_nodes),
           make_sample("routers", results.has_outside_links)}};
}

}  // namespace ipsecgw
