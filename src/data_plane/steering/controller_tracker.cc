#include "data_plane/steering/controller_tracker.h"

namespace ipsecgw {

void ControllerTracker::advance_time(TimePoint current_time) {
  liveness_.advance_time(current_time);
  const Duration oldest_time =
      liveness_.get_observed_time() - liveness_.get_timings().retention_time;
  std::erase_if(controllers_,
                [&](const auto& entry) { return entry.second.heartbeat_time < oldest_time; });
}

void ControllerTracker::handle_heartbeat(const IncarnationId& controller, Revision revision) {
  highest_revision_ = std::max(highest_revision_, revision);
  Controller& state = controllers_[controller];
  state.heartbeat_time = liveness_.get_observed_time();
  if (revision >= state.target_revision) {
    state.progress_time = state.heartbeat_time;
    state.target_revision = highest_revision_;
  }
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
