#include "control_plane/controller/recovery_meter.h"

#include <absl/algorithm/container.h>

#include "control_plane/membership/node_records.h"

namespace ipsecgw {
namespace {

// A provisioner may never reuse a name, and each name is a series of the metric.
void count_eviction(std::map<std::string, std::uint64_t>& counts, const std::string& name) {
  constexpr std::size_t max_name_count = 1000;
  ++counts[counts.size() < max_name_count || counts.contains(name) ? name : "(other)"];
}

}  // namespace

RecoveryMeter::RecoveryMeter(const EventLoop& loop, const ClusterState& state)
    : loop_(loop), state_(state) {
  subscriptions_ = {
      state.nodes.add_listener([this](auto& /*owner*/, auto* previous, auto* current) {
        if (previous) handle_node_change(previous->record, current ? &current->record : nullptr);
      }),
      state.frontends.add_listener([this](auto& /*incarnation*/, auto* previous, auto* current) {
        if (previous && !current) count_eviction(eviction_counts_, previous->record.name());
      }),
      state.placements.add_listener([this](TunnelIndex index, auto* previous, auto* current) {
        if (previous && current) handle_placement_change(index, previous->record, current->record);
      }),
      state.sessions.add_listener(std::bind_front(&RecoveryMeter::handle_session_change, this))};
}

std::vector<Metric> RecoveryMeter::collect_metrics() const {
  Metric evictions{"ipsecgw_evictions_total", "Times that a node or front end was marked failed."};
  for (const auto& [name, count] : eviction_counts_) {
    evictions.samples.push_back({{{"member", name}}, static_cast<double>(count)});
  }
  Metric steps{"ipsecgw_failover_step_timestamp_seconds",
               "When each step of the latest failover of a node was stored.", MetricType::gauge};
  for (const auto& [name, time] : step_times_) {
    steps.samples.push_back({{{"step", name}}, to_seconds(time.time_since_epoch())});
  }
  return {evictions,
          steps,
          {"ipsecgw_rekeys_during_moves_total",
           "Rekeys of child SAs that overlapped a planned move of their tunnel.",
           MetricType::counter,
           {{.value = static_cast<double>(overlapping_rekey_count_)}}}};
}

void RecoveryMeter::handle_node_change(const proto::NodeRecord& previous,
                                       const proto::NodeRecord* current) {
  if (current == nullptr) {
    if (get_incarnation(previous) == evicted_node_) record_step("reassigned");
    return;
  }
  if (is_live(previous) && !is_live(*current)) {
    const std::string& name = current->node().name();
    if (!state_.is_node_draining(name)) count_eviction(eviction_counts_, name);
    evicted_node_ = get_incarnation(*current);
    step_times_.clear();
    record_step("evicted");
    record_step("acquired");
  } else if (is_live(previous) && !contains_witness(previous.witness_set(), evicted_node_)) {
    return;
  }
  if (current->state() == proto::OWNER_STATE_SEALED) record_step("sealed");
  const auto has_evicted_witness = [this](const auto& entry) {
    const proto::NodeRecord& record = entry.second.record;
    return is_live(record) && contains_witness(record.witness_set(), evicted_node_);
  };
  if (absl::c_none_of(state_.nodes.get_entries(), has_evicted_witness)) {
    step_times_.emplace("rewitnessed", loop_.get_wall_time());
  }
}

void RecoveryMeter::handle_placement_change(TunnelIndex index,
                                            const proto::PlacementRecord& previous,
                                            const proto::PlacementRecord& current) {
  if (current.is_active()) {
    // Only the acquire of a standby is first stored as active.
    if (is_failover(previous) ||
        (current.epoch() > previous.epoch() &&
         !state_.is_owner_active(to_owner_id(previous.worker().owner())))) {
      record_step("activated");
    } else if (!previous.is_active() && !previous.predecessors().empty()) {
      move_end_times_[index] = loop_.get_wall_time();
    }
  } else if (is_failover(current)) {
    record_step("acquired");
  } else {
    count_overlap(index);
  }
}

void RecoveryMeter::handle_session_change(TunnelIndex index,
                                          const Stored<proto::SessionRecord>* previous,
                                          const Stored<proto::SessionRecord>* current) {
  const auto is_new = [previous](const proto::ChildSaSummary& child) {
    return absl::c_none_of(previous->record.child_sas(),
                           [&](const auto& other) { return other.sa_id() == child.sa_id(); });
  };
  const auto move_end = move_end_times_.extract(index);
  if (previous != nullptr && current != nullptr &&
      absl::c_any_of(current->record.child_sas(), is_new) &&
      !absl::c_all_of(current->record.child_sas(), is_new)) {
    // A record that is proposed during a move is committed only once the target is active.
    if (move_end &&
        WallTime(current->record.write_unix_milliseconds() * 1ms) <= move_end.mapped()) {
      ++overlapping_rekey_count_;
      return;
    }
    rekeying_tunnels_.insert(index);
    count_overlap(index);
  } else {
    rekeying_tunnels_.erase(index);
  }
}

void RecoveryMeter::count_overlap(TunnelIndex index) {
  const proto::PlacementRecord* placement = state_.placements.find_record(index);
  if (placement != nullptr && !placement->is_active() && !is_failover(*placement)) {
    overlapping_rekey_count_ += rekeying_tunnels_.erase(index);
  }
}

bool RecoveryMeter::is_failover(const proto::PlacementRecord& placement) const {
  return absl::c_any_of(placement.predecessors(), [this](const proto::Predecessor& predecessor) {
    return !state_.is_owner_active(to_owner_id(predecessor.worker().owner()));
  });
}

}  // namespace ipsecgw
