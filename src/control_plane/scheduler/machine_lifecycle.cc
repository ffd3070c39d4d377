#include "control_plane/scheduler/machine_lifecycle.h"

#include "shared/common/log.h"

namespace ipsecgw {
namespace {

constexpr Duration min_start_backoff = 1s;
constexpr Duration max_start_backoff = 1min;
constexpr Duration stop_retry_delay = 10s;
// Shorter than a successor needs to take over, stop a node, start it again and give it tunnels.
constexpr Duration permission_lifetime = 1s;

}  // namespace

MachineLifecycle::MachineLifecycle(ControllerContext& context, const PhaseTable& phases,
                                   std::vector<std::string> names, const PoolOptions& options,
                                   CommitQueue& commits, Provisioner& provisioner)
    : state_(context.state),
      loop_(context.loop),
      store_(context.store),
      phases_(phases),
      options_(options),
      commits_(commits),
      provisioner_(provisioner),
      start_order_(std::move(names)),
      phase_subscription_(phases.add_listener([this](const auto&...) { schedule_advance(); })) {}

void MachineLifecycle::resume_phases() {
  for (const auto& [name, entry] : phases_.get_entries()) {
    begin_transition(name, entry.record.scaling_phase());
  }
}

void MachineLifecycle::handle_member_loss(const std::string& name) {
  if (!transitions_.contains(name)) move_to_end_of_start_order(name);
}

proto::ScalingPhase MachineLifecycle::get_phase(const std::string& name) const {
  const auto transition = transitions_.find(name);
  return transition == transitions_.end() ? proto::SCALING_PHASE_NONE : transition->second.phase;
}

void MachineLifecycle::add_machines(std::size_t count) {
  for (const std::string& name : start_order_) {
    if (count == 0) return;
    const auto transition = transitions_.find(name);
    if (transition != transitions_.end() &&
        transition->second.phase == proto::SCALING_PHASE_DRAINING && is_member(name)) {
      set_phase(name, proto::SCALING_PHASE_NONE);
      --count;
    }
  }
  if (loop_.get_time() < next_start_time_) return;
  for (const std::string& name : start_order_) {
    if (count == 0) return;
    if (!transitions_.contains(name) && !is_withheld(name) && !is_member(name)) {
      set_phase(name, proto::SCALING_PHASE_STARTING);
      --count;
    }
  }
}

void MachineLifecycle::advance_phases() {
  // A step may erase its own entry.
  for (auto next = transitions_.begin(); next != transitions_.end();) {
    const std::string name = next->first;
    Transition& transition = next++->second;
    const proto::NodeSettingsRecord* stored = phases_.find_record(name);
    if (stored == nullptr || stored->scaling_phase() != transition.phase) continue;
    if (transition.phase == proto::SCALING_PHASE_STARTING) {
      advance_start(name, transition);
    } else if (transition.phase == proto::SCALING_PHASE_STOPPING) {
      advance_stop(name, transition);
    } else if (is_drained(name)) {
      set_phase(name, proto::SCALING_PHASE_STOPPING);
    }
  }
}

std::size_t MachineLifecycle::count_starting_machines() const {
  return std::count_if(transitions_.begin(), transitions_.end(), [this](const auto& entry) {
    const Transition& transition = entry.second;
    const bool is_slow = transition.is_requested &&
                         loop_.get_time() + options_.start_timeout / 2 > transition.deadline;
    return transition.phase == proto::SCALING_PHASE_STARTING && !is_slow && !is_member(entry.first);
  });
}

void MachineLifecycle::begin_transition(const std::string& name, proto::ScalingPhase phase) {
  handle_transition(name, phase);
  transitions_.erase(name);
  if (phase != proto::SCALING_PHASE_NONE) transitions_[name].phase = phase;
}

void MachineLifecycle::set_phase(const std::string& name, proto::ScalingPhase phase) {
  begin_transition(name, phase);
  proto::NodeSettingsRecord settings;
  settings.set_scaling_phase(phase);
  settings.set_is_draining(phase >= proto::SCALING_PHASE_DRAINING);
  handle_phase_write(name, settings.is_draining());
  Change change;
  if (phase == proto::SCALING_PHASE_NONE) {
    phases_.add_delete(change.transaction, name);
  } else {
    log_info("{machine} enters {phase}", name, proto::ScalingPhase_Name(phase));
    phases_.add_put(change.transaction, name, settings);
  }
  commits_.enqueue_change(std::move(change));
}

void MachineLifecycle::advance_start(const std::string& name, Transition& transition) {
  if (is_member(name)) {
    start_backoff_ = {};
    return set_phase(name, proto::SCALING_PHASE_NONE);
  }
  if (!transition.is_requested) return provisioner_.start_node(name, begin_request(transition));
  const TimePoint current_time = loop_.get_time();
  const bool has_failed = transition.outcome && !transition.outcome->has_value();
  if (!has_failed && current_time < transition.deadline) return;
  log_warning("{machine} did not start: {error}", name,
              has_failed ? transition.outcome->error().to_string() : "start_timeout has passed");
  if (current_time >= next_start_time_) {  // Starts that fail together count once.
    start_backoff_ = std::clamp(2 * start_backoff_, min_start_backoff, max_start_backoff);
    next_start_time_ = current_time + start_backoff_;
  }
  move_to_end_of_start_order(name);
  set_phase(name, proto::SCALING_PHASE_STOPPING);
}

void MachineLifecycle::advance_stop(const std::string& name, Transition& transition) {
  if (!transition.outcome) {
    if (loop_.get_time() >= transition.deadline)
      provisioner_.stop_node(name, begin_request(transition));
  } else if (!transition.outcome->has_value()) {
    log_warning("{machine} did not stop: {error}", name, transition.outcome->error().to_string());
    transition.outcome.reset();
    transition.deadline = loop_.get_time() + stop_retry_delay;
  } else if (finish_stop(name)) {
    set_phase(name, proto::SCALING_PHASE_NONE);
  } else if (loop_.get_time() >= transition.deadline) {
    transition.outcome.reset();  // The process has outlived the command, so that is repeated.
  }
}

Provisioner::Callback MachineLifecycle::begin_request(Transition& transition) {
  transition.is_requested = true;
  if (!permission_timer_.is_pending())
    permission_timer_.start_once(0s, [this] { renew_permission(); });
  transition.deadline = loop_.get_time() + options_.start_timeout;
  return transition.scope.bind_callback([this, &transition](const Expected<void>& outcome) {
    transition.outcome = outcome;
    schedule_advance();
  });
}

// If the mirror shows the loss of the lease, this object is destroyed before the callback runs.
void MachineLifecycle::renew_permission() {
  if (transitions_.empty()) return;
  permission_timer_.start_once(permission_lifetime / 4, [this] { renew_permission(); });
  store_.synchronize_watch(scope_.bind_callback(
      [this, deadline = loop_.get_time() + permission_lifetime](bool is_synchronized) {
        if (is_synchronized) provisioner_.permit_operations_until(deadline);
      }));
}

void MachineLifecycle::move_to_end_of_start_order(const std::string& name) {
  if (std::erase(start_order_, name) > 0) start_order_.push_back(name);
}

// The delay lets one pass serve all the changes of a large scale-in.
void MachineLifecycle::schedule_advance() {
  if (!advance_timer_.is_pending()) advance_timer_.start_once(20ms, [this] { advance_phases(); });
}

}  // namespace ipsecgw
