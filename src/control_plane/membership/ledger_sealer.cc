#include "control_plane/membership/ledger_sealer.h"

#include <absl/algorithm/container.h>

#include "shared/ledger/quorum.h"

namespace ipsecgw {

LedgerSealer::LedgerSealer(ControllerContext& context, const MemberReports& reports,
                           const OwnerId& owner)
    : context_(context),
      reports_(reports),
      owner_(owner),
      witness_set_(context.state.nodes.find_record(owner)->witness_set()) {}

void LedgerSealer::send_requests() {
  const Duration current_time = reports_.liveness.get_observed_time();
  if (is_sealed() || has_seal_quorum() || current_time < next_request_time_) return;
  next_request_time_ = current_time + reports_.liveness.get_timings().heartbeat_interval;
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

std::optional<Transaction> LedgerSealer::plan_transaction(const OwnersByName& live_owners) const {
  if (!can_reach_seal_quorum(live_owners)) return plan_outcome(proto::OWNER_STATE_LOST);
  if (!is_sealed() && has_seal_quorum()) return plan_outcome(proto::OWNER_STATE_SEALED);
  return std::nullopt;
}

bool LedgerSealer::is_sealed() const {
  return context_.state.nodes.find_record(owner_)->state() == proto::OWNER_STATE_SEALED;
}

bool LedgerSealer::has_seal_quorum() const {
  return sealed_witnesses_.size() >= get_seal_quorum(witness_set_.witnesses_size());
}

bool LedgerSealer::can_reach_seal_quorum(const OwnersByName& live_owners) const {
  const auto possible_count = absl::c_count_if(witness_set_.witnesses(), [&](const auto& witness) {
    return !witnesses_without_ledger_.contains(to_incarnation_id(witness.incarnation())) &&
           !is_unreachable(witness, live_owners);
  });
  return std::cmp_greater_equal(possible_count, get_seal_quorum(witness_set_.witnesses_size()));
}

bool LedgerSealer::is_unreachable(const proto::Witness& witness,
                                  const OwnersByName& live_owners) const {
  const IncarnationId incarnation = to_incarnation_id(witness.incarnation());
  const auto live_owner = live_owners.find(witness.name());
  if (live_owner != live_owners.end() &&
      get_incarnation(*context_.state.nodes.find_record(live_owner->second)) != incarnation) {
    return true;
  }
  const bool is_silent = witness.is_tie_breaker() ? reports_.tie_breakers.is_silent(incarnation)
                                                  : reports_.nodes.is_silent(incarnation);
  return is_silent && (!reports_.transport.may_be_reconnecting(incarnation) ||
                       has_cluster_restarted(live_owners));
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
