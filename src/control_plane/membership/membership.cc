#include "control_plane/membership/membership.h"

#include <fmt/format.h>

#include "control_plane/membership/frontend_registry.h"
#include "control_plane/membership/loss_judge.h"
#include "control_plane/membership/node_registry.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

void log_node_change(const OwnerId& owner, const Stored<proto::NodeRecord>* previous,
                     const Stored<proto::NodeRecord>* current) {
  if (current == nullptr) return;
  const proto::NodeRecord& record = current->record;
  if (previous != nullptr && previous->record.state() == record.state() &&
      previous->record.witness_set().generation() == record.witness_set().generation()) {
    return;
  }
  std::vector<std::string_view> names;
  for (const auto& witness : record.witness_set().witnesses()) names.emplace_back(witness.name());
  log_info("node {node} (owner {owner}) is {state} with witnesses [{witnesses}]",
           record.node().name(), owner.to_string(), proto::OwnerState_Name(record.state()),
           fmt::join(names, ", "));
}

void log_frontend_change(const IncarnationId& /*incarnation*/,
                         const Stored<proto::FrontendRecord>* previous,
                         const Stored<proto::FrontendRecord>* current) {
  if (current != nullptr) {
    log_info("front end {frontend} joined", current->record.name());
  } else if (previous != nullptr) {
    log_warning("front end {frontend} is removed", previous->record.name());
  }
}

}  // namespace

// Every report and every change of the store schedules one reconciliation, so no step of a
// failover waits for the periodic one. That one only serves timeouts.
class Membership::Implementation {
 public:
  Implementation(ControllerContext& context, Lease lease, Duration failure_timeout)
      : loop_(context.loop),
        reports_(context.transport, failure_timeout, loop_.get_time()),
        directives_(context, reports_),
        failure_detector_(context.state, reports_),
        nodes_(context, lease, reports_, directives_, failure_detector_.get_hold_down(),
               [this] { schedule_reconciliation(); }),
        frontends_(context, std::move(lease), reports_, failure_detector_.get_hold_down(),
                   [this] { schedule_reconciliation(); }),
        loss_judge_(context.state, reports_),
        periodic_timer_(loop_) {
    const ClusterState& state = context.state;
    const auto on_change = [this](const auto&...) { schedule_reconciliation(); };
    subscriptions_ = {state.nodes.add_listener(on_change),
                      state.node_settings.add_listener(on_change),
                      state.nodes.add_listener(log_node_change),
                      state.frontends.add_listener(log_frontend_change)};
    periodic_timer_.start_periodic(reports_.liveness.get_timings().heartbeat_interval, [this] {
      reports_.nodes.remove_expired_reports();
      reports_.frontends.remove_expired_reports();
      reports_.tie_breakers.remove_expired_reports();
      reports_.liveness.advance_time(loop_.get_time());
      loss_judge_.update_verdicts();
      reconcile_members();
    });
  }

  [[nodiscard]] const LossJudge& get_loss_judge() const { return loss_judge_; }

  void handle_message(const Member& sender, const proto::ControlMessage& message) {
    if (message.has_node_status()) {
      record_status(reports_.nodes, sender, message.node_status());
      directives_.answer_status(message.node_status());
    } else if (message.has_frontend_status()) {
      record_status(reports_.frontends, sender, message.frontend_status());
    } else if (message.has_tie_breaker_status()) {
      record_status(reports_.tie_breakers, sender, message.tie_breaker_status());
    } else if (message.has_seal_response()) {
      nodes_.handle_seal_response(sender.incarnation, message.seal_response());
      schedule_reconciliation();
    } else if (message.has_connection_closed()) {
      directives_.request_port_probes(sender.incarnation);
    }
  }

 private:
  template <typename Status>
  void record_status(ReportTable<Status>& table, const Member& sender, const Status& status) {
    reports_.liveness.advance_time(loop_.get_time());
    if (table.record_status(sender.incarnation, status)) schedule_reconciliation();
  }

  void schedule_reconciliation() {
    if (std::exchange(is_reconciliation_scheduled_, true)) return;
    loop_.post_task(scope_.bind_callback([this] {
      is_reconciliation_scheduled_ = false;
      reconcile_members();
    }));
  }

  void reconcile_members() {
    reports_.liveness.advance_time(loop_.get_time());
    const Evictions evictions =
        failure_detector_.select_evictions(loss_judge_.get_lossy_frontends());
    nodes_.reconcile_nodes(evictions);
    frontends_.reconcile_frontends(evictions);
  }

  EventLoop& loop_;
  MemberReports reports_;
  NodeDirectives directives_;
  FailureDetector failure_detector_;
  NodeRegistry nodes_;
  FrontendRegistry frontends_;
  LossJudge loss_judge_;
  std::vector<Subscription> subscriptions_;
  Timer periodic_timer_;
  bool is_reconciliation_scheduled_ = false;
  CallbackScope scope_;
};

Membership::Membership(ControllerContext& context, Lease lease, Duration failure_timeout)
    : implementation_(
          std::make_unique<Implementation>(context, std::move(lease), failure_timeout)) {}

Membership::~Membership() = default;

void Membership::handle_message(const Member& sender, const proto::ControlMessage& message) {
  implementation_->handle_message(sender, message);
}

std::set<std::string> Membership::list_lossy_nodes() const {
  return implementation_->get_loss_judge().list_lossy_nodes();
}

bool is_in_any_witness_set(const ClusterState& state, const std::string& node_name) {
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    for (const proto::Witness* witness : get_required_witnesses(entry.record)) {
      if (witness->name() == node_name) return true;
    }
  }
  return false;
}

}  // namespace ipsecgw
