#include "control_plane/membership/reconnection_window.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

ReconnectionWindow::ReconnectionWindow(const ClusterState& state, const MemberReports& reports)
    : reports_(reports) {
  const auto handle_tunnel = [this](TunnelIndex /*index*/, const auto* previous,
                                    const auto* current) {
    if (previous != nullptr && current != nullptr &&
        to_worker_id(previous->record.worker()) != to_worker_id(current->record.worker())) {
      steering_change_time_ = reports_.liveness.get_observed_time();
    }
  };
  // Standbys take over without a change of their tunnels' records.
  const auto handle_node = [this](const OwnerId& /*owner*/, const auto* previous,
                                  const auto* current) {
    if (previous != nullptr && previous->record.state() == proto::OWNER_STATE_ACTIVE &&
        (current == nullptr || current->record.state() != proto::OWNER_STATE_ACTIVE)) {
      steering_change_time_ = reports_.liveness.get_observed_time();
    }
  };
  const auto handle_frontend = [this](const IncarnationId& frontend, const auto*... /*entries*/) {
    windows_.erase(frontend);
  };
  subscriptions_ = {
      state.assignments.add_listener(handle_tunnel), state.placements.add_listener(handle_tunnel),
      state.nodes.add_listener(handle_node), state.frontends.add_listener(handle_frontend)};
}

void ReconnectionWindow::extend_window(const IncarnationId& frontend) {
  Window& window = windows_[frontend];
  window.last_status_time = std::max(window.last_status_time, get_last_status_time(frontend));
  window.start_time = reports_.liveness.get_observed_time();
}

bool ReconnectionWindow::is_open(const IncarnationId& frontend) const {
  const auto entry = windows_.find(frontend);
  if (entry == windows_.end()) return false;
  const Window& window = entry->second;
  const LivenessTimings& timings = reports_.liveness.get_timings();
  // A change shortly before the last status may not have reached the front end.
  return get_last_status_time(frontend) <= window.last_status_time &&
         reports_.liveness.get_silence(window.start_time) < timings.reconnection_timeout &&
         steering_change_time_ + timings.control_timeout <= window.last_status_time;
}

// Returns zero once the status has expired.
Duration ReconnectionWindow::get_last_status_time(const IncarnationId& frontend) const {
  return reports_.liveness.get_observed_time() - reports_.frontends.get_silence(frontend);
}

}  // namespace ipsecgw
