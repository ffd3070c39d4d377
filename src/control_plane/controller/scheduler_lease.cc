#include "control_plane/controller/scheduler_lease.h"

#include <set>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

SchedulerLease::SchedulerLease(ControllerContext& context, Callbacks callbacks)
    : context_(context),
      incarnation_(context.transport.get_local_member().incarnation),
      callbacks_(std::move(callbacks)) {
  const auto start_scheduler = [this] {
    if (get_holder() != incarnation_ || std::exchange(is_held_, true)) return;
    const auto& leases = context_.state.leases;
    callbacks_.on_acquired({leases.find_record(scheduler_lease_index)->epoch(),
                            leases.get_condition(scheduler_lease_index)});
  };
  subscription_ = context.state.leases.add_listener(
      [this, start_scheduler](std::uint32_t lease_index, const auto*... /*entries*/) {
        if (lease_index != scheduler_lease_index) return;
        if (std::exchange(is_held_, false)) callbacks_.on_lost();
        start_timer_.start_once(0s, start_scheduler);
      });
}

IncarnationId SchedulerLease::get_holder() const {
  const proto::LeaseRecord* lease = context_.state.leases.find_record(scheduler_lease_index);
  return lease != nullptr ? to_incarnation_id(lease->holder()) : IncarnationId();
}

void SchedulerLease::take_lease() {
  if (is_writing_) return;
  const proto::LeaseRecord* previous = context_.state.leases.find_record(scheduler_lease_index);
  proto::LeaseRecord lease;
  *lease.mutable_holder() = to_proto(incarnation_);
  lease.set_epoch(previous != nullptr ? previous->epoch() + 1 : 1);
  Transaction transaction{.priority = CommitPriority::membership};
  context_.state.leases.add_put(transaction, scheduler_lease_index, lease);
  commit_transaction(std::move(transaction));
}

void SchedulerLease::store_roster(const std::vector<ControllerMonitor::Connection>& connections) {
  if (is_writing_) return;
  const ClusterState& state = context_.state;
  std::set<IncarnationId> controllers;
  for (const auto& connection : connections) controllers.insert(connection.controller);
  proto::ControllerRosterRecord roster;
  for (const IncarnationId& controller : controllers)
    *roster.add_controllers() = to_proto(controller);
  const proto::ControllerRosterRecord* stored = state.controller_roster.find_record("");
  if (stored != nullptr && stored->SerializeAsString() == roster.SerializeAsString()) return;
  Transaction transaction{.conditions = {state.leases.get_condition(scheduler_lease_index)}};
  state.controller_roster.add_put(transaction, "", roster);
  commit_transaction(std::move(transaction));
}

void SchedulerLease::commit_transaction(Transaction transaction) {
  is_writing_ = true;
  context_.store.commit_transaction(
      std::move(transaction),
      scope_.bind_callback([this](CommitOutcome /*outcome*/) { is_writing_ = false; }));
}

}  // namespace ipsecgw
