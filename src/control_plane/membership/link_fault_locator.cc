#include "control_plane/membership/link_fault_locator.h"

#include <algorithm>
#include <utility>

namespace ipsecgw {
namespace {

// Each machine probes this many successors on a ring.
constexpr std::size_t max_target_count = 3;

}  // namespace

void LinkFaultLocator::set_machines(const std::map<MachineId, MachineStatus>& statuses) {
  const Duration current_time = liveness_.get_observed_time();
  std::vector<MachineId> ring;
  for (const auto& [id, status] : statuses) {
    machines_[id].status = status;
    machines_[id].status_time = current_time;
    ring.push_back(id);
  }
  std::erase_if(machines_, [this](const auto& entry) {
    return liveness_.get_silence(entry.second.status_time) > liveness_.get_timings().retention_time;
  });
  std::map<PathEnds, Path> previous_paths = std::exchange(paths_, {});
  for (std::size_t index = 0; index < ring.size(); ++index) {
    for (std::size_t offset = 1; offset <= std::min(max_target_count, ring.size() - 1); ++offset) {
      const PathEnds ends{ring[index], ring[(index + offset) % ring.size()]};
      paths_.insert(previous_paths.extract(ends));
      paths_.try_emplace(ends, Path{current_time});
    }
  }
}

std::vector<LinkFaultLocator::MachineId> LinkFaultLocator::list_probe_targets(
    const MachineId& sender) const {
  std::vector<MachineId> targets;
  for (auto entry = paths_.lower_bound({sender, ""});
       entry != paths_.end() && entry->first.sender == sender; ++entry) {
    targets.push_back(entry->first.receiver);
  }
  return targets;
}

void LinkFaultLocator::record_reception(const MachineId& receiver, const Reception& reception) {
  const Duration current_time = liveness_.get_observed_time();
  if (reception.has_traffic) {
    Machine& machine = machines_[receiver];
    if (liveness_.is_silent(machine.traffic_time)) machine.traffic_start_time = current_time;
    machine.traffic_time = current_time;
  }
  for (auto& [ends, path] : paths_) {
    if (ends.receiver != receiver) continue;
    const bool has_probe = std::ranges::count(reception.probers, ends.sender) > 0;
    machines_.at(ends.sender).has_delivered_probe |= has_probe;
    // A flood that displaces probes must neither break a path nor repair one.
    if (has_probe || (reception.has_overflow && !path.is_broken)) path = {current_time};
  }
}

std::set<LinkFaultLocator::MachineId> LinkFaultLocator::locate_faults() {
  mark_broken_paths();
  update_verdicts();
  select_trial();
  std::set<MachineId> failed;
  for (const auto& [id, machine] : machines_) {
    if (machine.has_failed()) failed.insert(id);
  }
  return failed;
}

// A path counts only between machines on which probes have worked, since a firewall may block them.
// The paths of one fault time out up to a heartbeat apart, so the first one breaks the others too.
void LinkFaultLocator::mark_broken_paths() {
  bool has_timeout = false;
  for (auto& [ends, path] : paths_) {
    const Machine& sender = machines_.at(ends.sender);
    path.is_broken = liveness_.is_silent(path.probe_time) &&
                     machines_.at(ends.receiver).status.has_received_probe &&
                     (sender.status.has_received_probe || sender.has_delivered_probe);
    has_timeout |= path.is_broken && liveness_.get_silence(path.probe_time) >=
                                         liveness_.get_timings().edge_probe_timeout;
  }
  for (auto& [ends, path] : paths_) path.is_broken &= has_timeout;
}

// An end of a broken path has failed if the other end is known to work and it is not. The verdict
// outlasts that knowledge, which may have come from traffic that ends.
void LinkFaultLocator::update_verdicts() {
  std::set<MachineId> working_outputs;
  std::set<MachineId> working_inputs;
  std::set<MachineId> idle_inputs;
  for (const auto& [ends, path] : paths_) {
    if (!liveness_.is_silent(path.probe_time)) {
      working_outputs.insert(ends.sender);
      working_inputs.insert(ends.receiver);
    } else if (!has_traffic_after_break(machines_.at(ends.receiver), path)) {
      idle_inputs.insert(ends.receiver);
    }
  }
  std::set<MachineId> failed_outputs;
  std::set<MachineId> failed_inputs;
  for (auto& [ends, path] : paths_) {
    path.is_ambiguous = false;
    if (!path.is_broken) continue;
    const auto& [sender, receiver] = ends;
    const bool has_output = working_outputs.contains(sender);
    const bool has_input = working_inputs.contains(receiver) || !idle_inputs.contains(receiver);
    if (!has_output && (has_input || machines_.at(sender).has_failed_output)) {
      failed_outputs.insert(sender);
    }
    if (!has_input && (has_output || machines_.at(receiver).has_failed_input)) {
      failed_inputs.insert(receiver);
    }
    path.is_ambiguous = !has_output && !has_input;
  }
  for (auto& [id, machine] : machines_) {
    machine.has_failed_output = failed_outputs.contains(id);
    machine.has_failed_input = failed_inputs.contains(id);
  }
}

void LinkFaultLocator::select_trial() {
  const auto needs_trial = [this](const PathEnds& ends) {
    return paths_.contains(ends) && paths_.at(ends).is_ambiguous &&
           !machines_.at(ends.sender).has_failed() && !machines_.at(ends.receiver).has_failed();
  };
  if (trial_ && needs_trial(trial_->ends)) return;
  trial_.reset();
  for (const auto& [ends, path] : paths_) {
    if (!needs_trial(ends)) continue;
    const std::optional<TrialReason> reason = find_trial_reason(ends, path);
    if (reason && reason > get_trial_reason()) trial_ = {ends, *reason};
  }
}

// If neither end has traffic, the side is idle, or all of its traffic is lost at the receiver.
std::optional<LinkFaultLocator::TrialReason> LinkFaultLocator::find_trial_reason(
    const PathEnds& ends, const Path& path) const {
  const Machine& sender = machines_.at(ends.sender);
  const Machine& receiver = machines_.at(ends.receiver);
  const bool is_due = liveness_.get_observed_time() >= next_trial_time_;
  // A standby that no longer receives VRRP takes the addresses, and so the traffic, by itself.
  const bool has_lost_traffic =
      had_steady_traffic_at_break(receiver, path) ||
      (receiver.status.holds_virtual_addresses && had_steady_traffic_at_break(sender, path));
  if (is_due && has_lost_traffic) return TrialReason::receiver_lost_traffic;
  if (has_traffic_after_break(sender, path)) return TrialReason::sender_has_traffic;
  if (is_due && !sender.status.holds_virtual_addresses &&
      liveness_.get_silence(path.probe_time) >= liveness_.get_timings().edge_trial_interval) {
    return TrialReason::no_traffic;
  }
  return std::nullopt;
}

// While the sender is withdrawn, any traffic goes to the receiver and proves its input. If traffic
// may already be going there, the receiver is withdrawn first, to show that this traffic exists.
std::optional<LinkFaultLocator::MachineId> LinkFaultLocator::advance_trial() {
  if (!trial_) return std::nullopt;
  const LivenessTimings& timings = liveness_.get_timings();
  const auto [ends, reason, duration] = *trial_;
  const bool is_first_phase = duration < timings.edge_trial_time;
  trial_->duration += timings.heartbeat_interval;
  if (reason == TrialReason::sender_has_traffic && is_first_phase) return ends.sender;
  if (has_traffic_after_break(machines_.at(ends.sender), paths_.at(ends))) {
    machines_.at(ends.receiver).has_failed_input = true;
    return ends.receiver;
  }
  if (duration < 2 * timings.edge_trial_time) return is_first_phase ? ends.receiver : ends.sender;
  trial_.reset();
  next_trial_time_ = liveness_.get_observed_time() + timings.edge_trial_interval;
  return std::nullopt;
}

bool LinkFaultLocator::has_traffic_after_break(const Machine& machine, const Path& path) const {
  return machine.traffic_time > path.probe_time + liveness_.get_timings().failure_timeout;
}

bool LinkFaultLocator::had_steady_traffic_at_break(const Machine& machine, const Path& path) const {
  const Duration failure_timeout = liveness_.get_timings().failure_timeout;
  return machine.traffic_time - machine.traffic_start_time >= failure_timeout &&
         machine.traffic_time + failure_timeout > path.probe_time;
}

}  // namespace ipsecgw
