#include "data_plane/steering/controller_tracker.h"

#include <algorithm>

#include "shared/rpc/controller_rank.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

void ControllerTracker::advance_time(TimePoint current_time) {
  liveness_.advance_time(current_time);
  const Duration oldest_time =
      liveness_.get_observed_time() - liveness_.get_timings().retention_time;
  std::erase_if(controllers_,
                [&](const auto& entry) { return entry.second.heartbeat_time < oldest_time; });
}

void ControllerTracker::handle_heartbeat(const IncarnationId& controller, Revision revision) {
  Controller& state = controllers_[controller];
  state.heartbeat_time = liveness_.get_observed_time();
  state.revision = std::max(state.revision, revision);
  // Without the store, the survivors never reach the revision of a controller that has failed.
  Revision highest_revision = 0;
  for (const auto& [id, other] : controllers_) {
    if (!liveness_.is_silent(other.heartbeat_time))
      highest_revision = std::max(highest_revision, other.revision);
  }
  if (revision >= std::min(state.target_revision, highest_revision)) {
    state.progress_time = state.heartbeat_time;
    state.target_revision = highest_revision;
  }
}

void ControllerTracker::set_status(const IncarnationId& controller,
                                   const proto::SteeringUpdate& heartbeat) {
  Controller& state = controllers_.at(controller);
  state.rank = heartbeat.controller_rank();
  state.has_old_configuration = heartbeat.has_old_configuration();
  state.is_dedicated_scheduler = heartbeat.is_dedicated_scheduler();
}

std::vector<IncarnationId> ControllerTracker::list_preferred_controllers() const {
  const std::vector<IncarnationId> responsive = get_responsive_controllers();
  std::vector<IncarnationId> others = responsive;
  std::erase_if(others,
                [this](const auto& id) { return controllers_.at(id).is_dedicated_scheduler; });
  return std::ssize(others) >= min_ike_controller_count ? others : responsive;
}

bool ControllerTracker::has_table_source() const {
  return std::ranges::any_of(get_responsive_controllers(), [this](const IncarnationId& id) {
    return !controllers_.at(id).has_old_configuration;
  });
}

bool ControllerTracker::is_cut_off(const IncarnationId& controller) const {
  const auto iterator = controllers_.find(controller);
  if (iterator == controllers_.end()) return true;
  const Controller& state = iterator->second;
  return state.rank < (state.has_old_configuration ? store_rank : majority_rank);
}

std::pair<std::uint32_t, IncarnationId> ControllerTracker::get_highest_rank() const {
  std::pair<std::uint32_t, IncarnationId> highest;
  for (const auto& [id, state] : controllers_) {
    if (!liveness_.is_silent(state.heartbeat_time)) highest = std::max(highest, {state.rank, id});
  }
  return highest;
}

Duration ControllerTracker::get_lag(const IncarnationId& controller) const {
  const auto iterator = controllers_.find(controller);
  if (iterator == controllers_.end()) return Duration::max();
  return liveness_.get_silence(iterator->second.progress_time);
}

std::vector<IncarnationId> ControllerTracker::get_responsive_controllers() const {
  std::vector<IncarnationId> result;
  for (const auto time_field : {&Controller::progress_time, &Controller::heartbeat_time}) {
    for (const auto& [id, state] : controllers_) {
      if (!liveness_.is_silent(state.*time_field)) result.push_back(id);
    }
    if (!result.empty()) break;
  }
  return result;
}

}  // namespace ipsecgw
