#include "control_plane/scheduler/autoscaler.h"

#include "control_plane/placement/colocated_frontends.h"

namespace ipsecgw {

Autoscaler::Autoscaler(ControllerContext& context, ReservationTable& reservations,
                       CommitQueue& commits, Provisioner& provisioner)
    : loop_(context.loop),
      pool_(reservations.get_pool()),
      options_(pool_.get_options()),
      lifecycle_(context, reservations, commits, provisioner),
      hysteresis_(options_.scale_in_delay) {}

std::set<std::string> Autoscaler::resize_pool(bool is_load_known) {
  const TimePoint current_time = loop_.get_time();
  PoolSummary summary = summarize_pool(pool_);
  for (const auto& [name, group] : pool_.get_frontend_groups().get_groups()) {
    // A withdrawn front end is not replaced, because a new machine's may be withdrawn too.
    summary.has_deficit |=
        !group.holds_commitments_if_all_active() && grows_with_pool(pool_, group);
  }
  const std::size_t current_count = summary.node_count + lifecycle_.count_starting_nodes();
  // A new scheduler does not know what was required before it, so it assumes the whole pool.
  if (!has_history_) hysteresis_.record_requirement(current_time, current_count);
  has_history_ = is_load_known;
  requested_node_count_ = std::min(requested_node_count_, count_attainable_nodes(pool_));
  if (summary.node_count >= requested_node_count_ || current_time >= request_end_time_) {
    requested_node_count_ = 0;
  }

  const auto required_count = std::clamp<std::size_t>(
      std::max(count_required_nodes(summary, options_), requested_node_count_),
      options_.min_node_count, options_.max_node_count);
  const std::size_t target_count =
      hysteresis_.select_node_count(current_time, required_count, current_count);
  if (target_count > current_count) lifecycle_.add_nodes(target_count - current_count);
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
    lifecycle_.retire_nodes(names);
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
  requested_node_count_ =
      std::min(std::max(active_count + node_count, requested_node_count_), attainable_count);
  // Machines may never start. This leaves time to replace one whose start hangs.
  request_end_time_ = loop_.get_time() + 2 * options_.start_timeout;
  return true;
}

}  // namespace ipsecgw
