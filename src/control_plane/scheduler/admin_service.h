// The part of the scheduler that answers requests.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/catalog/audit_trimmer.h"
#include "control_plane/scheduler/pool_manager.h"
#include "control_plane/scheduler/record_restorer.h"
#include "control_plane/scheduler/response_index.h"
#include "control_plane/scheduler/retained_service_addresses.h"
#include "control_plane/scheduler/retired_vnis.h"
#include "control_plane/scheduler/route_edit_merger.h"
#include "control_plane/scheduler/scheduler_standby.h"
#include "control_plane/scheduler/session_admission.h"
#include "control_plane/scheduler/waiting_sign_ins.h"

namespace ipsecgw {

// Executes requests one at a time on an in-memory model, and stores each outcome, refusals too, in
// the transaction of its effect. Clients read outcomes only from the store, so nothing that a
// deposed scheduler decides is ever seen. It may be destroyed at any time.
class AdminService {
 public:
  // Takes over the model of standby. provisioner is required if that enables the autoscaler. It and
  // the references must outlive this object.
  AdminService(ControllerContext& context, const Lease& lease, SchedulerStandby& standby,
               const ResponseIndex& responses, Provisioner* provisioner,
               SignInAcceptor accept_sign_in);
  ~AdminService() { standby_.discard_model(model_); }

  // The API has validated each field of request by itself. Ignores a request that it has executed,
  // or cannot execute yet, because the sender repeats it.
  void handle_request(const proto::AdminRequest& request);
  // The same, and tells sender to keep waiting if only work that will end delays it.
  void handle_request(const IncarnationId& sender, const proto::AdminRequest& request);
  void handle_probe_answer(const proto::SessionProbeAnswer& answer);
  void handle_frontend_status(const proto::FrontendStatus& status);

  [[nodiscard]] bool is_loaded() const { return model_->is_loaded(); }
  [[nodiscard]] const ReservationTable& get_reservations() const {
    return model_->get_reservations();
  }
  [[nodiscard]] PoolManager& get_pool_manager() { return pool_manager_; }
  [[nodiscard]] RetiredVnis& get_retired_vnis() { return retired_vnis_; }

 private:
  void handle_model_load();
  [[nodiscard]] bool can_execute(const proto::AdminRequest& request) const;
  // Returns nullopt if the request stays undecided until its sender repeats it.
  [[nodiscard]] std::optional<Expected<Change>> poll_outcome(const RequestId& request_id,
                                                             const proto::AdminRequest& request);
  [[nodiscard]] std::optional<Expected<Change>> poll_sign_in(
      const RequestId& request_id, const proto::OpenSessionRequest& request);
  void store_outcome(const RequestId& request_id, Expected<Change> outcome);

  [[nodiscard]] Expected<Change> execute_request(const proto::AdminRequest& request);
  [[nodiscard]] Expected<Change> create_network(proto::AdminRequest request);
  [[nodiscard]] Expected<Change> delete_network(const proto::AdminRequest& request);
  [[nodiscard]] Expected<Change> move_tunnel(const proto::MoveTunnelRequest& request);
  void suspend_network(Vni vni, NetworkUid uid);

  // Grows the pool if it can, and then marks refusal as temporary.
  [[nodiscard]] Error request_capacity(Error refusal, const Shortage& shortage);
  // Whether the request that refusal answers is to stay undecided. If not, refusal becomes final.
  [[nodiscard]] bool defer_refusal(const RequestId& request_id, Error& refusal);
  // Whether the outcome of the running drain may lift refusal.
  [[nodiscard]] bool awaits_drain(const Error& refusal) const;
  [[nodiscard]] bool may_wait_for_growth(const RequestId& request_id);
  // Whether a front end's first status since the takeover may still add its capacity.
  [[nodiscard]] bool is_awaiting_frontend_status() const;

  EventLoop& loop_;
  Transport& transport_;
  RandomSource& random_;
  const ClusterState& state_;
  absl::flat_hash_map<RequestId, std::optional<proto::AuditEntry>> unstored_requests_;
  const ResponseIndex& responses_;
  Subscription response_subscription_;
  CommitQueue commits_;
  RetiredVnis retired_vnis_{loop_, state_, commits_};
  AuditTrimmer audit_trimmer_{state_, commits_};
  SchedulerStandby& standby_;
  std::shared_ptr<SchedulerModel> model_ = standby_.take_model();
  ResourceModel& resources_ = model_->get_resources();
  std::vector<Subscription> restorer_subscriptions_;
  RouteEditMerger route_edit_merger_{loop_, resources_, commits_};
  RetainedServiceAddresses retained_service_addresses_{state_, resources_, commits_};
  SessionAdmission session_admission_;
  WaitingSignIns waiting_sign_ins_{loop_, state_,
                                   [this](const auto& request) { handle_request(request); }};
  PoolManager pool_manager_;
  std::map<RequestId, TimePoint> growth_deadlines_;
  Timer expiry_timer_{loop_};
  TimePoint start_time_ = loop_.get_time();
  std::set<IncarnationId> unreported_frontends_;  // Of the members at start_time_.
};

}  // namespace ipsecgw
