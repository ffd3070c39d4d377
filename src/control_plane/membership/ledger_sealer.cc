#include "control_plane/membership/ledger_sealer.h"

#include "shared/ledger/quorum.h"

namespace ipsecgw {

LedgerSealer::LedgerSealer(ControllerContext& context, const OwnerId& owner,
                           const LivenessTimings& timings, Duration current_time)
    : context_(context),
      owner_(owner),
      witness_set_(context.state.nodes.find_record(owner)->witness_set()),
      request_interval_(timings.heartbeat_interval),
      next_request_time_(current_time),
      loss_deadline_(current_time + timings.seal_timeout),
      restart_loss_deadline_(current_time + timings.seal_timeout_after_restart) {}

void LedgerSealer::send_requests(Duration current_time) {
  if (has_seal_quorum() || current_time < next_request_time_) return;
  next_request_time_ = current_time + request_interval_;
  proto::ControlMessage message;
  *message.mutable_seal_request()->mutable_owner() = to_proto(owner_);
  for (const proto::Witness& witness : witness_set_.witnesses()) {
    const IncarnationId incarnation = to_incarnation_id(witness.incarnation());
    // A tie-breaker seals as soon as its controller sees the record.
    if (!sealed_witnesses_.contains(incarnation) && !witness.is_tie_breaker()) {
      context_.transport.send_message(incarnation, message);
    }
  }
}

void LedgerSealer::handle_response(const IncarnationId& witness,
                                   const proto::SealResponse& response) {
  if (has_seal_quorum() || !contains_witness(witness_set_, witness)) return;
  if (response.is_unknown()) {
    witnesses_without_ledger_.insert(witness);
    return;
  }
  sealed_witnesses_.insert(witness);
}

std::optional<Transaction> LedgerSealer::plan_transaction(const OwnersByName& live_owners,
                                                          Duration current_time) const {
  if (has_seal_quorum()) return plan_outcome(proto::OWNER_STATE_SEALED);
  const bool has_timed_out =
      current_time >= loss_deadline_ ||
      (current_time >= restart_loss_deadline_ && has_cluster_restarted(live_owners));
  if (!has_timed_out && can_reach_seal_quorum(live_owners)) return std::nullopt;
  return plan_outcome(proto::OWNER_STATE_LOST);
}

bool LedgerSealer::has_seal_quorum() const {
  return sealed_witnesses_.size() >= get_seal_quorum(witness_set_.witnesses_size());
}

bool LedgerSealer::can_reach_seal_quorum(const OwnersByName& live_owners) const {
  // An owner that runs gives up its counters when the scheduler has evicted its witnesses.
  const proto::NodeRecord& record = *context_.state.nodes.find_record(owner_);
  const auto successor = live_owners.find(record.node().name());
  const bool has_rejoined = successor != live_owners.end() &&
                            get_incarnation(*context_.state.nodes.find_record(successor->second)) ==
                                get_incarnation(record);
  std::size_t possible_count = 0;
  for (const proto::Witness& witness : witness_set_.witnesses()) {
    const IncarnationId incarnation = to_incarnation_id(witness.incarnation());
    const auto live_owner = live_owners.find(witness.name());
    const bool has_restarted =
        live_owner != live_owners.end() &&
        get_incarnation(*context_.state.nodes.find_record(live_owner->second)) != incarnation;
    const bool is_abandoned =
        has_rejoined && live_owner == live_owners.end() && !witness.is_tie_breaker();
    if (sealed_witnesses_.contains(incarnation) ||
        (!has_restarted && !is_abandoned && !witnesses_without_ledger_.contains(incarnation))) {
      ++possible_count;
    }
  }
  return possible_count >= get_seal_quorum(witness_set_.witnesses_size());
}

// Whether owner_ joined under an earlier scheduler, and every live owner under this one.
bool LedgerSealer::has_cluster_restarted(const OwnersByName& live_owners) const {
  const auto* lease = context_.state.leases.find_entry(scheduler_lease_index);
  const auto is_new = [&](const OwnerId& owner) {
    return context_.state.nodes.find_entry(owner)->create_revision > lease->mod_revision;
  };
  return lease != nullptr && !is_new(owner_) && !live_owners.empty() &&
         std::all_of(live_owners.begin(), live_owners.end(),
                     [&](const auto& entry) { return is_new(entry.second); });
}

Transaction LedgerSealer::plan_outcome(proto::OwnerState state) const {
  proto::NodeRecord record = *context_.state.nodes.find_record(owner_);
  record.set_state(state);
  Transaction transaction;
  context_.state.nodes.add_put(transaction, owner_, record);
  return transaction;
}

}  // namespace ipsecgw
