// The scheduler's work that no request asks for: repairs, rebalancing, the division of shared
// commitments and the size of the pool.
#pragma once

#include "control_plane/placement/shortage.h"
#include "control_plane/scheduler/drain_manager.h"
#include "control_plane/scheduler/failback_planner.h"
#include "control_plane/scheduler/load_tracker.h"
#include "control_plane/scheduler/rebalancer.h"
#include "control_plane/scheduler/repair_loop.h"
#include "control_plane/scheduler/share_publisher.h"

namespace ipsecgw {

class PoolManager {
 public:
  // provisioner is required if the model's options enable the autoscaler. It and the references
  // must outlive this object.
  PoolManager(ControllerContext& context, SchedulerModel& model, CommitQueue& commits,
              Provisioner* provisioner);

  // The model's callbacks.
  void handle_model_load() { repair_loop_.set_paused(false); }
  void handle_node_change();
  void handle_capacity_release() { repair_loop_.handle_capacity_release(); }

  void handle_node_status(const proto::NodeStatus& status);
  void handle_frontend_status(const proto::FrontendStatus& status);
  void handle_load(const proto::NodeLoad& summary);
  void handle_demand(const proto::NodeDemand& demand) { share_publisher_.handle_demand(demand); }

  // See Autoscaler::request_growth(). A fixed pool never grows.
  [[nodiscard]] bool request_growth(const Shortage& shortage);
  // Whether the reservations reflect the latest change of the pool.
  [[nodiscard]] bool is_converged() const {
    return repair_loop_.is_converged() && !drains_.delays_repair();
  }
  // Whether a node is missing that may still return.
  [[nodiscard]] bool is_recovering() const;

  [[nodiscard]] DrainManager& get_drains() { return drains_; }
  [[nodiscard]] const DrainManager& get_drains() const { return drains_; }

 private:
  [[nodiscard]] bool may_reassign_tunnels() const {
    return model_.is_loaded() && !drains_.is_running() && is_converged();
  }
  void set_drain_running(bool is_running);
  void evaluate_pool();
  void divide_shared_commitments();

  EventLoop& loop_;
  const ClusterState& state_;
  SchedulerModel& model_;
  ReservationTable& reservations_ = model_.get_reservations();
  AssignmentPlanner& planner_ = model_.get_planner();
  CommitQueue& commits_;
  TimePoint node_change_time_ = loop_.get_time();
  RepairLoop repair_loop_{loop_, state_, reservations_, planner_, commits_};
  LoadTracker load_tracker_{reservations_};
  Rebalancer rebalancer_;
  FailbackPlanner failback_planner_{loop_, reservations_, planner_, commits_};
  SharePublisher share_publisher_;
  bool is_demand_known_ = false;
  std::unique_ptr<Autoscaler> autoscaler_;  // Null in a fixed pool.
  DrainManager drains_;
  Timer evaluation_timer_{loop_};
  Timer share_timer_{loop_};
};

}  // namespace ipsecgw
