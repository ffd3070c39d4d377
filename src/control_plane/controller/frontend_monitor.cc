#include "control_plane/controller/frontend_monitor.h"

namespace ipsecgw {

FrontendMonitor::FrontendMonitor(ControllerContext& context, Duration failure_timeout,
                                 ChangeHandler on_change)
    : context_(context),
      on_change_(std::move(on_change)),
      liveness_(failure_timeout, context.loop.get_time()),
      silence_timeout_(std::max(min_silence_timeout, liveness_.get_timings().settle_time)) {
  timer_.start_periodic(liveness_.get_timings().heartbeat_interval, [this] { check_frontends(); });
}

void FrontendMonitor::handle_status(const IncarnationId& sender,
                                    const proto::FrontendRecord& frontend) {
  Frontend& entry = frontends_[sender];
  entry.contact_time = liveness_.get_observed_time();
  if (state_.silent_frontends.erase(sender) != 0) on_change_(sender);
  // A front end of a new name is a change of membership, which VNIs' retirement must know of.
  if (!entry.has_been_stored && state_.find_frontend(sender) == nullptr && !is_store_writable() &&
      is_expected(frontend.name())) {
    state_.provisional_frontends[sender] = frontend;
    on_change_(sender);
  }
}

void FrontendMonitor::check_frontends() {
  liveness_.advance_time(context_.loop.get_time());
  const Duration current_time = liveness_.get_observed_time();
  if (!is_store_writable()) store_failure_time_ = current_time;
  for (const auto& [incarnation, entry] : state_.frontends.get_entries()) {
    frontends_.try_emplace(incarnation, Frontend{current_time}).first->second.has_been_stored =
        true;
  }
  const bool is_admission_overdue = liveness_.get_silence(store_failure_time_) > admission_timeout;
  for (auto position = frontends_.begin(); position != frontends_.end();) {
    const IncarnationId incarnation = position->first;
    const Duration silence = liveness_.get_silence(position->second.contact_time);
    const bool is_silent = silence >= silence_timeout_;
    const bool is_stored = state_.frontends.find_entry(incarnation) != nullptr;
    bool has_changed = is_silent && is_stored ? state_.silent_frontends.insert(incarnation).second
                                              : state_.silent_frontends.erase(incarnation) != 0;
    if (is_silent || position->second.has_been_stored || is_admission_overdue) {
      has_changed |= state_.provisional_frontends.erase(incarnation) != 0;
    }
    const bool is_forgotten = !is_stored && silence > liveness_.get_timings().retention_time;
    position = is_forgotten ? frontends_.erase(position) : std::next(position);
    if (has_changed) on_change_(incarnation);
  }
}

bool FrontendMonitor::is_store_writable() const {
  return context_.is_store_reachable && !context_.store.get_diagnosis().is_full;
}

bool FrontendMonitor::is_expected(const std::string& name) const {
  return state_.expected_frontends.find_entry(name) != nullptr ||
         std::ranges::any_of(state_.frontends.get_entries(),
                             [&](const auto& entry) { return entry.second.record.name() == name; });
}

}  // namespace ipsecgw
