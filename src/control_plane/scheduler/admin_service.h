// The part of the scheduler that owns configuration, assignments and the size of the pool.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/catalog/audit_trimmer.h"
#include "control_plane/scheduler/autoscaler.h"
#include "control_plane/scheduler/drain_planner.h"
#include "control_plane/scheduler/failback_planner.h"
#include "control_plane/scheduler/load_tracker.h"
#include "control_plane/scheduler/rebalancer.h"
#include "control_plane/scheduler/record_restorer.h"
#include "control_plane/scheduler/repair_loop.h"
#include "control_plane/scheduler/resource_model.h"
#include "control_plane/scheduler/response_index.h"
#include "control_plane/scheduler/retired_vnis.h"
#include "control_plane/scheduler/session_admission.h"
#include "control_plane/scheduler/share_publisher.h"

namespace ipsecgw {

// Executes requests one at a time on an in-memory model, and stores each outcome, refusals too, in
// the transaction of its effect. Clients read outcomes only from the store, so nothing that a
// deposed scheduler decides is ever seen. It may be destroyed at any time.
class AdminService {
 public:
  // A drain or undrain is one transaction.
  static constexpr std::size_t max_drain_node_count = 60;
  static_assert(max_drain_node_count <= CommitQueue::max_write_count);

  // provisioner is required if options enables the autoscaler, and must outlive this object.
  AdminService(ControllerContext& context, const Lease& lease, const PoolOptions& options,
               Provisioner* provisioner, SignInAcceptor accept_sign_in);

  // The API has validated each field of request by itself. Ignores a request that it has executed,
  // or cannot execute yet, because the sender repeats it.
  void handle_request(const proto::AdminRequest& request);
  // The same, and tells sender to keep waiting if only a plan, the model or a commit delays it.
  void handle_request(const IncarnationId& sender, const proto::AdminRequest& request);
  void handle_node_status(const proto::NodeStatus& status);
  void handle_frontend_status(const proto::FrontendStatus& status);
  // Drains names, if the other nodes and the failure reserve have room, and returns to service each
  // node that an earlier call has drained and this one omits. Call it periodically.
  void drain_lossy_nodes(const std::set<std::string>& names);
  void handle_load(const proto::NodeLoad& summary);
  void handle_demand(const proto::NodeDemand& demand) { share_publisher_.handle_demand(demand); }

  [[nodiscard]] const ReservationTable& get_reservations() const { return reservations_; }
  [[nodiscard]] SessionAdmission& get_session_admission() { return session_admission_; }
  [[nodiscard]] RetiredVnis& get_retired_vnis() { return retired_vnis_; }

 private:
  void load_model();
  void load_tunnel(const proto::TunnelRecord& tunnel);
  [[nodiscard]] bool can_execute(const proto::AdminRequest& request) const;
  void store_outcome(const RequestId& request_id, Expected<Change> outcome);
  void evaluate_pool();
  void divide_shared_commitments();

  // Stores the reassignments, if there is capacity for all, before it calls on_completion.
  void plan_drain(const std::set<std::string>& names, CapacityCheck check,
                  std::function<void(Expected<void>)> on_completion);

  // A drain completes in a later task, and every other request at once.
  void start_drain(const RequestId& request_id, const proto::SetDrainingRequest& request);
  void open_session(const RequestId& request_id, const proto::OpenSessionRequest& request);
  [[nodiscard]] Expected<Change> execute_request(const proto::AdminRequest& request);
  [[nodiscard]] Expected<proto::AssignmentRecord> reserve_capacity(
      const proto::TunnelRecord& tunnel, const AdmissionConstraints& constraints);
  [[nodiscard]] Expected<void> reserve_shared_capacity(const std::string& tenant,
                                                       const SharedCommitment& commitment);
  void release_capacity(TunnelIndex index);
  [[nodiscard]] Expected<Change> create_network(proto::AdminRequest request);
  [[nodiscard]] Expected<Change> delete_network(const proto::AdminRequest& request);
  [[nodiscard]] Expected<Change> move_tunnel(const proto::MoveTunnelRequest& request);
  [[nodiscard]] Expected<Change> undrain_nodes(const proto::SetDrainingRequest& request);
  [[nodiscard]] Expected<Change> finish_drain(const std::set<std::string>& names,
                                              const Expected<void>& plan);

  // Grows the pool if it can, and then marks refusal as temporary.
  void suspend_network(Vni vni, NetworkUid uid);
  [[nodiscard]] Error request_capacity(Error refusal, std::size_t node_count);
  // Whether a node is missing that may still return.
  [[nodiscard]] bool is_pool_recovering() const;
  // Whether the request that refusal answers is to stay undecided. If not, refusal becomes final.
  [[nodiscard]] bool defer_refusal(const RequestId& request_id, Error& refusal);
  [[nodiscard]] bool may_wait_for_growth(const RequestId& request_id);
  // Whether a front end's first status since the takeover may still add its capacity.
  [[nodiscard]] bool is_awaiting_frontend_status() const;

  [[nodiscard]] Expected<std::set<std::string>> get_node_names(
      const proto::SetDrainingRequest& request);
  [[nodiscard]] Expected<void> check_node_exists(std::string_view field,
                                                 const std::string& name) const;

  EventLoop& loop_;
  Transport& transport_;
  RandomSource& random_;
  const ClusterState& state_;
  TimePoint node_change_time_ = loop_.get_time();
  absl::flat_hash_map<RequestId, std::optional<proto::AuditEntry>> unstored_requests_;
  ResponseIndex responses_;
  CommitQueue commits_;
  RetiredVnis retired_vnis_{loop_, state_, commits_};
  AuditTrimmer audit_trimmer_;
  ResourceModel model_;
  std::vector<Subscription> restorer_subscriptions_;
  SessionAdmission session_admission_;
  ReservationTable reservations_;
  AssignmentPlanner planner_;
  RepairLoop repair_loop_;
  IncrementalJob load_job_;
  bool is_loaded_ = false;
  std::optional<DrainPlanner> drain_planner_;
  TimePoint next_lossy_drain_time_;
  LoadTracker load_tracker_;
  Rebalancer rebalancer_;
  FailbackPlanner failback_planner_;
  std::optional<Autoscaler> autoscaler_;
  std::map<RequestId, TimePoint> growth_deadlines_;
  TimePoint start_time_ = loop_.get_time();
  std::set<IncarnationId> unreported_frontends_;  // Of the members at start_time_.
  Timer evaluation_timer_;
  SharePublisher share_publisher_;
  bool is_demand_known_ = false;
  Timer share_timer_{loop_};
};

}  // namespace ipsecgw
