#include "control_plane/scheduler/node_lifecycle.h"

#include "control_plane/membership/membership.h"
#include "control_plane/membership/node_records.h"
#include "control_plane/placement/scaling_policy.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

constexpr Duration min_start_backoff = 1s;
constexpr Duration max_start_backoff = 1min;
constexpr Duration stop_retry_delay = 10s;
// Shorter than a successor needs to take over, stop a node, start it again and give it tunnels.
constexpr Duration permission_lifetime = 1s;

// MemberRoster takes a failed node that has a record and is not draining for one that must return.
bool is_node_remembered(const ClusterState& state, const std::string& name) {
  return state.expected_nodes.find_entry(name) != nullptr ||
         std::ranges::any_of(state.nodes.get_entries(), [&](const auto& entry) {
           return entry.second.record.node().name() == name;
         });
}

}  // namespace

NodeLifecycle::NodeLifecycle(ControllerContext& context, ReservationTable& reservations,
                             CommitQueue& commits, Provisioner& provisioner)
    : loop_(context.loop),
      store_(context.store),
      state_(context.state),
      reservations_(reservations),
      options_(reservations.get_pool().get_options()),
      commits_(commits),
      provisioner_(provisioner),
      references_(state_),
      advance_timer_(loop_) {
  for (std::uint32_t number = 1; number <= options_.max_node_count; ++number) {
    managed_names_.insert(start_order_.emplace_back(get_managed_name(number)));
  }
  for (const auto& [name, entry] : state_.node_settings.get_entries()) {
    begin_transition(name, entry.record.scaling_phase());
  }
  const auto handle_node = [this](const OwnerId& /*owner*/, const auto* previous,
                                  const auto* current) {
    const bool has_failed = previous != nullptr && is_live(previous->record) &&
                            (current == nullptr || !is_live(current->record));
    if (has_failed && !transitions_.contains(previous->record.node().name())) {
      move_to_end_of_start_order(previous->record.node().name());
    }
    schedule_advance();
  };
  subscriptions_ = {
      state_.nodes.add_listener(handle_node),
      state_.node_settings.add_listener([this](const auto&...) { schedule_advance(); })};
}

void NodeLifecycle::add_nodes(std::size_t count) {
  const NodePool& pool = reservations_.get_pool();
  for (const std::string& name : start_order_) {
    if (count == 0) return;
    const auto transition = transitions_.find(name);
    if (transition != transitions_.end() &&
        transition->second.phase == proto::SCALING_PHASE_DRAINING &&
        pool.find_node_by_name(name) != nullptr) {
      set_phase(name, proto::SCALING_PHASE_NONE);
      --count;
    }
  }
  if (loop_.get_time() < next_start_time_) return;
  for (const std::string& name : start_order_) {
    if (count == 0) return;
    if (!transitions_.contains(name) && !pool.is_draining(name) &&
        pool.find_node_by_name(name) == nullptr) {
      set_phase(name, proto::SCALING_PHASE_STARTING);
      --count;
    }
  }
}

void NodeLifecycle::retire_nodes(const std::set<std::string>& names) {
  for (const std::string& name : names) set_phase(name, proto::SCALING_PHASE_DRAINING);
}

Expected<void> NodeLifecycle::check_not_stopping(const std::set<std::string>& names) const {
  for (const auto& [name, transition] : transitions_) {
    if (transition.phase != proto::SCALING_PHASE_STOPPING || !names.contains(name)) continue;
    return make_field_error(ErrorCode::failed_precondition, "nodes",
                            "the autoscaler is stopping node '{}'", name);
  }
  return {};
}

void NodeLifecycle::release_nodes(const std::set<std::string>& names) {
  for (const std::string& name : names) begin_transition(name, proto::SCALING_PHASE_NONE);
}

void NodeLifecycle::handle_node_status(const proto::NodeStatus& status) {
  const std::string& name = status.node().name();
  if (status.has_unstored_traffic()) {
    names_with_unstored_traffic_.insert(name);
  } else if (names_with_unstored_traffic_.erase(name) > 0 && transitions_.contains(name)) {
    schedule_advance();
  }
}

void NodeLifecycle::advance_phases() {
  // A step may erase its own entry.
  for (auto next = transitions_.begin(); next != transitions_.end();) {
    const std::string name = next->first;
    Transition& transition = next++->second;
    const proto::NodeSettingsRecord* stored = state_.node_settings.find_record(name);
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

std::size_t NodeLifecycle::count_starting_nodes() const {
  return std::count_if(transitions_.begin(), transitions_.end(), [this](const auto& entry) {
    const Transition& transition = entry.second;
    const bool is_slow = transition.is_requested &&
                         loop_.get_time() + options_.start_timeout / 2 > transition.deadline;
    return transition.phase == proto::SCALING_PHASE_STARTING && !is_slow &&
           reservations_.get_pool().find_node_by_name(entry.first) == nullptr;
  });
}

void NodeLifecycle::begin_transition(const std::string& name, proto::ScalingPhase phase) {
  reservations_.set_retiring(name, phase >= proto::SCALING_PHASE_DRAINING);
  transitions_.erase(name);
  if (phase != proto::SCALING_PHASE_NONE) transitions_[name].phase = phase;
}

void NodeLifecycle::set_phase(const std::string& name, proto::ScalingPhase phase) {
  begin_transition(name, phase);
  proto::NodeSettingsRecord settings;
  settings.set_scaling_phase(phase);
  settings.set_is_draining(phase >= proto::SCALING_PHASE_DRAINING);
  reservations_.set_draining(name, settings.is_draining());
  Change change;
  if (phase == proto::SCALING_PHASE_NONE) {
    state_.node_settings.add_delete(change.transaction, name);
  } else {
    log_info("node {node} enters {phase}", name, proto::ScalingPhase_Name(phase));
    state_.node_settings.add_put(change.transaction, name, settings);
  }
  commits_.enqueue_change(std::move(change));
}

void NodeLifecycle::advance_start(const std::string& name, Transition& transition) {
  if (reservations_.get_pool().find_node_by_name(name) != nullptr) {
    start_backoff_ = {};
    return set_phase(name, proto::SCALING_PHASE_NONE);
  }
  if (!transition.is_requested) return provisioner_.start_node(name, begin_request(transition));
  const TimePoint current_time = loop_.get_time();
  const bool has_failed = transition.outcome && !transition.outcome->has_value();
  if (!has_failed && current_time < transition.deadline) return;
  log_warning("node {node} did not start: {error}", name,
              has_failed ? transition.outcome->error().to_string() : "start_timeout has passed");
  if (current_time >= next_start_time_) {  // Starts that fail together count once.
    start_backoff_ = std::clamp(2 * start_backoff_, min_start_backoff, max_start_backoff);
    next_start_time_ = current_time + start_backoff_;
  }
  move_to_end_of_start_order(name);
  set_phase(name, proto::SCALING_PHASE_STOPPING);
}

void NodeLifecycle::advance_stop(const std::string& name, Transition& transition) {
  if (!transition.outcome) {
    if (loop_.get_time() >= transition.deadline)
      provisioner_.stop_node(name, begin_request(transition));
  } else if (!transition.outcome->has_value()) {
    log_warning("node {node} did not stop: {error}", name, transition.outcome->error().to_string());
    transition.outcome.reset();
    transition.deadline = loop_.get_time() + stop_retry_delay;
  } else if (!is_node_remembered(state_, name)) {
    set_phase(name, proto::SCALING_PHASE_NONE);
  } else if (loop_.get_time() >= transition.deadline) {
    transition.outcome.reset();  // The node has outlived the command, so that is repeated.
  }
}

Provisioner::Callback NodeLifecycle::begin_request(Transition& transition) {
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
void NodeLifecycle::renew_permission() {
  if (transitions_.empty()) return;
  permission_timer_.start_once(permission_lifetime / 4, [this] { renew_permission(); });
  store_.synchronize_watch(scope_.bind_callback(
      [this, deadline = loop_.get_time() + permission_lifetime](bool is_synchronized) {
        if (is_synchronized) provisioner_.permit_operations_until(deadline);
      }));
}

bool NodeLifecycle::is_drained(const std::string& name) const {
  const PoolNode* node = reservations_.get_pool().find_node_by_name(name);
  const bool has_tunnels =
      node != nullptr && (references_.is_referenced(node->owner) ||
                          reservations_.get_tunnels_by_owner().contains(node->owner));
  const bool has_counts = node != nullptr && names_with_unstored_traffic_.contains(name);
  return !has_tunnels && !has_counts && !is_in_any_witness_set(state_, name);
}

void NodeLifecycle::move_to_end_of_start_order(const std::string& name) {
  if (std::erase(start_order_, name) > 0) start_order_.push_back(name);
}

// The delay lets one pass serve all the changes of a large scale-in.
void NodeLifecycle::schedule_advance() {
  if (!advance_timer_.is_pending()) advance_timer_.start_once(20ms, [this] { advance_phases(); });
}

}  // namespace ipsecgw
