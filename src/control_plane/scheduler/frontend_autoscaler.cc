#include "control_plane/scheduler/frontend_autoscaler.h"

#include "control_plane/placement/frontend_scaling.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

FrontendAutoscaler::FrontendAutoscaler(ControllerContext& context, const NodePool& pool,
                                       LoadHistory& history, CommitQueue& commits,
                                       Provisioner& provisioner)
    : MachineLifecycle(context, context.state.frontend_settings,
                       list_scaled_frontend_names(pool.get_options()), pool.get_options(), commits,
                       provisioner),
      loop_(context.loop),
      pool_(pool),
      history_(history),
      commits_(commits),
      names_(list_scaled_frontend_names(options_)),
      meter_(context) {
  resume_phases();
  frontend_subscription_ = state_.frontends.add_listener(
      [this](const IncarnationId& /*frontend*/, const auto* previous, const auto* current) {
        if (current == nullptr) handle_member_loss(previous->record.name());
        meter_.discard_samples();  // Traffic that changes its front end must not count twice.
        schedule_advance();
      });
}

void FrontendAutoscaler::handle_status(const proto::FrontendStatus& status) {
  meter_.handle_status(to_incarnation_id(status.frontend().incarnation()), status);
}

// A withdrawn front end counts as running, because a new one may be withdrawn for the same cause.
void FrontendAutoscaler::resize_group() {
  if (names_.empty()) return;
  const TimePoint current_time = loop_.get_time();
  const FrontendGroup group = get_remaining_group();
  const std::size_t running_count = count_running_frontends();
  const std::size_t current_count = running_count + count_starting_machines();
  const std::optional<double> load = measure_load();
  if (load) {
    history_.record_load(LoadSeries::frontends, *load);
  } else {
    hysteresis_.record_requirement(current_time, current_count);
  }

  const std::size_t member_count = group.get_frontend_count();
  const std::size_t group_size = count_required_nodes(
      {.node_count = member_count,
       .reserve_node_count = std::max<std::size_t>(
           member_count - count_shares_after_failure(group.get_frontends()), 1),
       .load = std::max(load.value_or(0), group.get_committed_utilization()),
       .expected_load = history_.compute_forecast(LoadSeries::frontends, load.value_or(0)),
       .has_deficit = !group.holds_commitments_if_all_active()},
      options_);
  const std::size_t fixed_count = member_count - std::min(member_count, running_count);
  const auto required_count = std::clamp<std::size_t>(
      std::max(group_size - std::min(group_size, fixed_count),
               growth_request_.update_count(current_time, running_count, names_.size())),
      options_.min_frontend_count, options_.max_frontend_count);
  const std::size_t target_count =
      hysteresis_.select_node_count(current_time, required_count, current_count);
  if (target_count > current_count) add_machines(target_count - current_count);
  if (target_count >= running_count) return;
  for (const std::string& name : select_surplus_frontends(
           group, names_, running_count - target_count, target_count + fixed_count)) {
    retire_machine(name);
  }
}

bool FrontendAutoscaler::request_growth() {
  const std::size_t running_count = count_running_frontends();
  if (running_count >= names_.size()) return false;
  growth_request_.request_count(running_count + 1, loop_.get_time() + 2 * options_.start_timeout);
  return true;
}

bool FrontendAutoscaler::is_member(const std::string& name) const {
  return std::ranges::any_of(state_.frontends.get_entries(),
                             [&](const auto& entry) { return entry.second.record.name() == name; });
}

// The provisioner has confirmed that the process has ended, which is what `cluster forget` states.
bool FrontendAutoscaler::finish_stop(const std::string& name) {
  if (is_member(name)) return false;
  const auto& expected_frontends = state_.expected_frontends;
  if (expected_frontends.find_entry(name) == nullptr) return true;
  if (!commits_.has_queued_write(expected_frontends.get_condition(name).key)) {
    Change change;
    expected_frontends.add_delete(change.transaction, name);
    commits_.enqueue_change(std::move(change));
  }
  return false;
}

FrontendGroup FrontendAutoscaler::get_remaining_group() const {
  const FrontendGroup* group = find_scaled_group(pool_.get_frontend_groups(), options_);
  if (group == nullptr) return {};
  FrontendGroup remaining = *group;
  for (const auto& [incarnation, record] : group->get_frontends()) {
    if (get_phase(record.name()) >= proto::SCALING_PHASE_DRAINING)
      remaining.remove_frontend(record);
  }
  return remaining;
}

std::optional<double> FrontendAutoscaler::measure_load() const {
  const FrontendGroup* group = find_scaled_group(pool_.get_frontend_groups(), options_);
  if (group == nullptr) return std::nullopt;
  double load = 0;
  for (const auto& [incarnation, record] : group->get_frontends()) {
    const std::optional<TrafficRate> rate = meter_.find_rate(incarnation);
    if (!rate) return std::nullopt;
    load += compute_frontend_utilization(record, *rate);
  }
  return load;
}

std::size_t FrontendAutoscaler::count_running_frontends() const {
  return std::ranges::count_if(names_, [this](const std::string& name) {
    return is_member(name) && get_phase(name) < proto::SCALING_PHASE_DRAINING;
  });
}

}  // namespace ipsecgw
