#include "control_plane/scheduler/pool_manager.h"

#include "control_plane/scheduler/share_balancer.h"
#include "control_plane/scheduler/share_fallbacks.h"
#include "shared/capacity/share_interval.h"

namespace ipsecgw {
namespace {

// How long after the last node left or joined a missing node may still return.
constexpr Duration recovery_timeout = 1min;

}  // namespace

PoolManager::PoolManager(ControllerContext& context, SchedulerModel& model, CommitQueue& commits,
                         Provisioner* provisioner)
    : loop_(context.loop),
      state_(context.state),
      model_(model),
      commits_(commits),
      rebalancer_(loop_, reservations_, planner_, commits_,
                  [this] { std::ignore = request_growth({.node_count = 1}); }),
      share_publisher_(context, reservations_),
      autoscaler_(
          reservations_.get_pool().get_options().max_node_count == 0
              ? nullptr
              : std::make_unique<Autoscaler>(context, reservations_, commits, *provisioner)),
      drains_(context, model, commits, autoscaler_.get(),
              {.set_drain_running = std::bind_front(&PoolManager::set_drain_running, this),
               .on_undrain = [this] { repair_loop_.handle_pool_change(); }}) {
  evaluation_timer_.start_periodic(reservations_.get_pool().get_options().evaluation_interval,
                                   [this] { evaluate_pool(); });
  share_timer_.start_periodic(share_interval, [this] { divide_shared_commitments(); });
  reservations_.set_wall_time(loop_.get_wall_time());
  repair_loop_.set_paused(true);
}

void PoolManager::handle_node_change() {
  node_change_time_ = loop_.get_time();
  drains_.handle_pool_change();
  repair_loop_.handle_pool_change();
  failback_planner_.handle_pool_change();
  divide_shared_commitments();  // The fallbacks need the shares now.
}

void PoolManager::handle_node_status(const proto::NodeStatus& status) {
  if (autoscaler_) autoscaler_->get_lifecycle().handle_node_status(status);
}

void PoolManager::handle_load(const proto::NodeLoad& summary) {
  if (model_.is_loaded()) load_tracker_.handle_summary(summary, loop_.get_time());
}

void PoolManager::handle_frontend_status(const proto::FrontendStatus& status) {
  if (autoscaler_) autoscaler_->get_frontends().handle_status(status);
}

bool PoolManager::request_growth(const Shortage& shortage) {
  if (!autoscaler_) return false;
  return shortage.lacks_frontend ? autoscaler_->get_frontends().request_growth()
                                 : autoscaler_->request_growth(shortage.node_count);
}

bool PoolManager::is_recovering() const {
  if (loop_.get_time() >= node_change_time_ + recovery_timeout) return false;
  std::set<std::string_view> active_names;
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    if (state_.is_owner_active(owner)) active_names.insert(entry.record.node().name());
  }
  return std::ranges::any_of(state_.expected_nodes.get_entries(), [&](const auto& entry) {
    return !active_names.contains(entry.first);
  });
}

void PoolManager::set_drain_running(bool is_running) {
  repair_loop_.set_paused(is_running);
  if (is_running) rebalancer_.cancel_pass();
}

void PoolManager::evaluate_pool() {
  reservations_.set_wall_time(loop_.get_wall_time());
  if (autoscaler_) {
    autoscaler_->get_lifecycle().advance_phases();
    autoscaler_->get_frontends().advance_phases();
    if (model_.is_loaded()) autoscaler_->get_frontends().resize_group();
  }
  if (!may_reassign_tunnels()) return;

  const bool is_load_known = load_tracker_.is_complete();
  if (is_load_known && reservations_.get_pool().get_options().placement == PlacementBasis::load) {
    rebalancer_.start_pass(autoscaler_ ? autoscaler_->get_growth_factor() : 1);
    failback_planner_.plan_batch();
  }
  if (!autoscaler_) return;
  const std::set<std::string> surplus_names = autoscaler_->resize_pool(is_load_known);
  if (surplus_names.empty()) return;
  drains_.start_drain(surplus_names, CapacityCheck::enforce_with_load,
                      [this, surplus_names](const Expected<void>& plan) {
                        autoscaler_->finish_scale_in(surplus_names, plan.has_value());
                      });
}

// Nodes keep a predecessor's shares until each has had an interval to report its demand.
void PoolManager::divide_shared_commitments() {
  if (!model_.is_loaded() || !std::exchange(is_demand_known_, load_tracker_.is_complete())) {
    return;
  }
  share_publisher_.start_division([this] {
    if (!may_reassign_tunnels()) return;
    for (Change& change : balance_shares(reservations_, planner_))
      commits_.enqueue_change(std::move(change));
    for (Change& change : fit_fallbacks_to_shares(reservations_, planner_))
      commits_.enqueue_change(std::move(change));
  });
}

}  // namespace ipsecgw
