#include "control_plane/scheduler/autoscaler.h"

#include <cmath>

#include "control_plane/placement/colocated_frontends.h"

namespace ipsecgw {
namespace {

double compute_growth_factor(const PoolSummary& summary, const PoolOptions& options) {
  if (summary.load <= 0 || summary.expected_load <= summary.load) return 1;
  const double minute_share = 60 / std::max(to_seconds(options.forecast_horizon), 60.0);
  const double room = options.target_utilization * static_cast<double>(summary.node_count);
  return std::max(
      std::min(std::lerp(summary.load, summary.expected_load, minute_share), room) / summary.load,
      1.0);
}

}  // namespace

Autoscaler::Autoscaler(ControllerContext& context, ReservationTable& reservations,
                       CommitQueue& commits, Provisioner& provisioner)
    : loop_(context.loop),
      pool_(reservations.get_pool()),
      options_(pool_.get_options()),
      lifecycle_(context, reservations, commits, provisioner),
      hysteresis_(options_.scale_in_delay),
      history_(context, options_.forecast_horizon),
      frontends_(context, pool_, history_, commits, provisioner) {}

std::set<std::string> Autoscaler::resize_pool(bool is_load_known) {
  const TimePoint current_time = loop_.get_time();
  PoolSummary summary = summarize_pool(pool_);
  if (is_load_known) history_.record_load(LoadSeries::nodes, summary.load);
  summary.expected_load = history_.compute_forecast(LoadSeries::nodes, summary.load);
  growth_factor_ = compute_growth_factor(summary, options_);
  for (const auto& [name, group] : pool_.get_frontend_groups().get_groups()) {
    // A withdrawn front end is not replaced, because a new machine's may be withdrawn too.
    summary.has_deficit |=
        !group.holds_commitments_if_all_active() && grows_with_pool(pool_, group);
  }
  const std::size_t current_count = summary.node_count + lifecycle_.count_starting_machines();
  // A new scheduler does not know what was required before it, so it assumes the whole pool.
  if (!has_history_) hysteresis_.record_requirement(current_time, current_count);
  has_history_ = is_load_known;
  const std::size_t requested_count =
      growth_request_.update_count(current_time, summary.node_count, count_attainable_nodes(pool_));

  const auto required_count =
      std::clamp<std::size_t>(std::max(count_required_nodes(summary, options_), requested_count),
                              options_.min_node_count, options_.max_node_count);
  const std::size_t target_count =
      hysteresis_.select_node_count(current_time, required_count, current_count);
  if (target_count > current_count) lifecycle_.add_machines(target_count - current_count);
  if (target_count >= summary.node_count) return {};
  const std::size_t surplus_count = summary.node_count - target_count;
  return select_surplus_nodes(pool_,
                              std::min(surplus_count, scale_in_limit_.value_or(surplus_count)),
                              lifecycle_.get_managed_names());
}

// Halves the next attempt after a refusal, and waits for scale_in_delay if not even one node fits.
void Autoscaler::finish_scale_in(const std::set<std::string>& names, bool is_drain_planned) {
  scale_in_limit_.reset();
  if (is_drain_planned) {
    for (const std::string& name : names) lifecycle_.retire_machine(name);
  } else if (names.size() > 1) {
    scale_in_limit_ = names.size() / 2;
  } else {
    hysteresis_.record_requirement(loop_.get_time(), summarize_pool(pool_).node_count);
  }
}

bool Autoscaler::request_growth(std::size_t node_count) {
  const std::size_t active_count = summarize_pool(pool_).node_count;
  const std::size_t attainable_count = count_attainable_nodes(pool_);
  if (active_count >= attainable_count) return false;
  // Machines may never start. This leaves time to replace one whose start hangs.
  growth_request_.request_count(std::min(active_count + node_count, attainable_count),
                                loop_.get_time() + 2 * options_.start_timeout);
  return true;
}

}  // namespace ipsecgw
