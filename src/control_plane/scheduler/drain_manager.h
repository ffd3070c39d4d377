// Takes nodes out of service and returns them, for the operator, for loss and for the autoscaler.
#pragma once

#include "control_plane/scheduler/autoscaler.h"
#include "control_plane/scheduler/drain_planner.h"
#include "control_plane/scheduler/scheduler_model.h"

namespace ipsecgw {

// One drain runs at a time, and the model must be loaded.
class DrainManager {
 public:
  // A drain or undrain is one transaction.
  static constexpr std::size_t max_node_count = 60;
  static_assert(max_node_count <= CommitQueue::max_write_count);

  struct Callbacks {
    // While a drain runs, only requests may reassign tunnels.
    std::function<void(bool is_running)> set_drain_running;
    Task on_undrain;
  };

  // autoscaler is null in a fixed pool. The references and it must outlive this object.
  DrainManager(ControllerContext& context, SchedulerModel& model, CommitQueue& commits,
               Autoscaler* autoscaler, Callbacks callbacks);

  [[nodiscard]] bool is_running() const { return planner_.has_value(); }
  // The running drain may still be refused.
  [[nodiscard]] bool is_planning() const { return planner_ && !planner_->is_planned(); }
  void handle_pool_change() {
    if (planner_) planner_->handle_pool_change();
  }
  // Whether a repair waits for the running drain.
  [[nodiscard]] bool delays_repair() const { return planner_ && planner_->has_pool_changed(); }

  // Enqueues the reassignments, if there is capacity for all, before it calls on_completion.
  void start_drain(const std::set<std::string>& names, CapacityCheck check,
                   std::function<void(Expected<void>)> on_completion);
  // The operator's requests. Each result is the change that the caller must store.
  void drain_nodes(const proto::SetDrainingRequest& request,
                   const std::function<void(Expected<Change>)>& on_completion);
  [[nodiscard]] Expected<Change> undrain_nodes(const proto::SetDrainingRequest& request);

  // Drains names, if the other nodes and the failure reserve have room, and returns to service each
  // node that an earlier call has drained and this one omits. Call it periodically.
  void drain_lossy_nodes(const std::set<std::string>& names);

  [[nodiscard]] Expected<void> check_node_exists(std::string_view field,
                                                 const std::string& name) const;

 private:
  [[nodiscard]] Expected<std::set<std::string>> get_node_names(
      const proto::SetDrainingRequest& request) const;
  [[nodiscard]] Change plan_settings(const std::set<std::string>& names, bool is_lossy) const;
  void finish_lossy_drain(const std::set<std::string>& names, const Expected<void>& plan);

  ControllerContext& context_;
  EventLoop& loop_ = context_.loop;
  const ClusterState& state_ = context_.state;
  SchedulerModel& model_;
  CommitQueue& commits_;
  Autoscaler* autoscaler_;
  Callbacks callbacks_;
  std::optional<DrainPlanner> planner_;
  TimePoint next_lossy_drain_time_;
};

}  // namespace ipsecgw
