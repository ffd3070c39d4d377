#include "control_plane/scheduler/drain_manager.h"

#include <fmt/ranges.h>

#include "control_plane/scheduler/member_roster.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// Each attempt suspends repairs and rebalancing while it plans.
constexpr Duration lossy_drain_retry_delay = 10s;

}  // namespace

DrainManager::DrainManager(ControllerContext& context, SchedulerModel& model, CommitQueue& commits,
                           Autoscaler* autoscaler, Callbacks callbacks)
    : context_(context),
      model_(model),
      commits_(commits),
      autoscaler_(autoscaler),
      callbacks_(std::move(callbacks)) {}

// The settings are stored after the reassignments. A successor might not find the same plan in a
// full pool, so a drain counts only once all of its plan is stored.
void DrainManager::start_drain(const std::set<std::string>& names, CapacityCheck check,
                               std::function<void(Expected<void>)> on_completion) {
  auto finish_drain = [this, on_completion = std::move(on_completion)](const Expected<void>& plan) {
    model_.set_running_drain(nullptr);
    planner_.reset();
    callbacks_.set_drain_running(false);
    on_completion(plan);
  };
  callbacks_.set_drain_running(true);
  planner_.emplace(context_, model_.get_reservations(), model_.get_planner(), commits_, names,
                   check, std::move(finish_drain));
  model_.set_running_drain(&*planner_);
}

void DrainManager::drain_nodes(const proto::SetDrainingRequest& request,
                               const std::function<void(Expected<Change>)>& on_completion) {
  const auto names = get_node_names(request);
  if (!names) return on_completion(make_unexpected(names.error()));
  start_drain(*names, CapacityCheck::enforce, [=, this](const Expected<void>& plan) {
    if (!plan) {
      const bool is_growing = autoscaler_ != nullptr && autoscaler_->request_growth(names->size());
      return on_completion(make_error(plan.error().code, "{}{}", plan.error().message,
                                      is_growing ? Autoscaler::growth_notice : ""));
    }
    if (autoscaler_ != nullptr) autoscaler_->get_lifecycle().release_nodes(*names);
    on_completion(plan_settings(*names, /*is_lossy=*/false));
  });
}

Expected<Change> DrainManager::undrain_nodes(const proto::SetDrainingRequest& request) {
  ASSIGN_OR_RETURN(const auto names, get_node_names(request));
  if (autoscaler_ != nullptr) autoscaler_->get_lifecycle().release_nodes(names);
  // It is a change of its own, because a transaction has room for one write for each node.
  commits_.enqueue_change(plan_awaited_nodes(state_, names));
  Change change;
  for (const std::string& name : names) {
    model_.get_reservations().set_draining(name, false);
    state_.node_settings.add_delete(change.transaction, name);
  }
  callbacks_.on_undrain();
  return change;
}

void DrainManager::drain_lossy_nodes(const std::set<std::string>& names) {
  if (!model_.is_loaded() || is_running()) return;
  const auto is_settled = [this](const std::string& name) {
    return !commits_.has_queued_write(state_.node_settings.get_condition(name).key);
  };
  for (const auto& [name, entry] : state_.node_settings.get_entries()) {
    if (!entry.record.is_lossy() || names.contains(name) || !is_settled(name)) continue;
    log_info("node {node} returns to service: its links no longer lose more than the others", name);
    proto::SetDrainingRequest request;
    request.add_nodes(name);
    if (Expected<Change> change = undrain_nodes(request))
      commits_.enqueue_change(std::move(*change));
  }

  std::set<std::string> new_names;
  for (const std::string& name : names) {
    if (state_.node_settings.find_entry(name) == nullptr && is_settled(name) &&
        new_names.size() < max_node_count) {
      new_names.insert(name);
    }
  }
  if (new_names.empty() || loop_.get_time() < next_lossy_drain_time_) return;
  start_drain(new_names, CapacityCheck::enforce_without_reserve,
              std::bind_front(&DrainManager::finish_lossy_drain, this, new_names));
}

void DrainManager::finish_lossy_drain(const std::set<std::string>& names,
                                      const Expected<void>& plan) {
  if (!plan) {
    log_warning("the links of {nodes} lose packets, but {cause}",
                fmt::format("{}", fmt::join(names, ", ")), plan.error().message);
    next_lossy_drain_time_ = loop_.get_time() + lossy_drain_retry_delay;
    if (autoscaler_ != nullptr) autoscaler_->request_growth(names.size());
    return;
  }
  for (const std::string& name : names)
    log_warning("draining node {node}: its links lose packets", name);
  commits_.enqueue_change(plan_settings(names, /*is_lossy=*/true));
}

Change DrainManager::plan_settings(const std::set<std::string>& names, bool is_lossy) const {
  proto::NodeSettingsRecord settings;
  settings.set_is_draining(true);
  settings.set_is_lossy(is_lossy);
  Change change;
  for (const std::string& name : names)
    state_.node_settings.add_put(change.transaction, name, settings);
  return change;
}

Expected<std::set<std::string>> DrainManager::get_node_names(
    const proto::SetDrainingRequest& request) const {
  for (const std::string& name : request.nodes()) RETURN_IF_ERROR(check_node_exists("nodes", name));
  std::set<std::string> names(request.nodes().begin(), request.nodes().end());
  if (autoscaler_ != nullptr)
    RETURN_IF_ERROR(autoscaler_->get_lifecycle().check_not_stopping(names));
  return names;
}

// A node that was drained and then stopped has settings but no record.
Expected<void> DrainManager::check_node_exists(std::string_view field,
                                               const std::string& name) const {
  if (model_.get_reservations().get_pool().is_draining(name)) return {};
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    if (entry.record.node().name() == name) return {};
  }
  return make_field_error(ErrorCode::not_found, field, "node '{}' does not exist", name);
}

}  // namespace ipsecgw
