#include "control_plane/membership/node_registry.h"

#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// Witnesses are rebalanced at this interval, and not this soon after a join. While a pool starts,
// each new node is about to get its share from those that follow it.
constexpr Duration rebalance_interval = 3s;
// A replaced witness has few ledgers, so rebalancing would otherwise choose it again at once.
constexpr Duration suspicion_duration = 5min;
// Draining or adding many nodes changes the witnesses of three times as many. Each change copies a
// ledger and wakes five nodes, so a proposal waits while this many are in
// progress.
constexpr std::ptrdiff_t max_planned_change_count = 12;

void add_owner_deletion(const ClusterState& state, Transaction& transaction, const OwnerId& owner) {
  state.nodes.add_delete(transaction, owner);
  state.deleted_owners.add_put(transaction, state.nodes.find_record(owner)->node().name(),
                               to_proto(owner));
}

bool may_have_ledger(const proto::NodeRecord& record) {
  return record.state() == proto::OWNER_STATE_FAILED || record.state() == proto::OWNER_STATE_SEALED;
}

// The autoscaler stops many nodes at once. Waiting for reports would make that look like the
// failure of many domains, which slows the eviction of a node that really fails.
bool is_stopping(const ClusterState& state, const std::string& node_name) {
  const proto::NodeSettingsRecord* settings = state.node_settings.find_record(node_name);
  return settings != nullptr && settings->scaling_phase() == proto::SCALING_PHASE_STOPPING;
}

}  // namespace

NodeRegistry::NodeRegistry(ControllerContext& context, Lease lease, const MemberReports& reports,
                           NodeDirectives& directives, const HoldDown& hold_down, Task on_commit)
    : context_(context),
      state_(context.state),
      reports_(reports),
      directives_(directives),
      hold_down_(hold_down),
      rebalance_time_(rebalance_interval),
      commits_(context.store, std::move(lease), std::move(on_commit)) {}

void NodeRegistry::reconcile_nodes(const Evictions& evictions) {
  std::erase_if(unconfirmed_records_,
                [this](const auto& entry) { return !commits_.contains(entry.first); });
  const OwnersByName live_owners = index_live_owners(state_);
  witness_reports_.emplace(reports_);
  evict_owners(evictions, live_owners);
  admit_owners(live_owners);
  store_witness_sets();
  seal_ledgers(live_owners);
  update_suspicions();
  propose_witness_sets();
  update_capacities();
  delete_unreferenced_owners();
}

void NodeRegistry::update_capacities() {
  for (const auto& [incarnation, report] : reports_.nodes.get_reports()) {
    const OwnerId owner = to_owner_id(report.status.owner());
    const proto::NodeDescriptor& node = report.status.node();
    const proto::NodeRecord* stored = state_.nodes.find_record(owner);
    if (stored == nullptr ||
        stored->node().cost_model().cpu_share() == node.cost_model().cpu_share() ||
        stored->state() != proto::OWNER_STATE_ACTIVE || commits_.contains(owner)) {
      continue;
    }
    proto::NodeRecord record = *stored;
    *record.mutable_node() = node;
    Transaction transaction;
    state_.nodes.add_put(transaction, owner, record);
    commits_.commit_transaction(owner, std::move(transaction));
  }
}

void NodeRegistry::evict_owners(const Evictions& evictions, const OwnersByName& live_owners) {
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    const proto::NodeRecord& record = entry.record;
    if (!is_live(record) || commits_.contains(owner)) continue;
    const auto eviction = evictions.owners.find(owner);
    const bool is_evicted = eviction != evictions.owners.end();
    // Two admissions under one name can both commit if the outcome of the first was unknown.
    const bool is_replaced = live_owners.at(record.node().name()) != owner;
    const bool has_abandoned_join = record.state() == proto::OWNER_STATE_JOINING &&
                                    reports_.nodes.is_silent(get_incarnation(record));
    if (!is_evicted && !is_replaced && !has_abandoned_join &&
        !is_stopping(state_, record.node().name()))
      continue;
    if (is_evicted)
      log_warning("evicting node {node}: {cause}", record.node().name(), eviction->second);
    Transaction transaction;
    add_eviction(transaction, owner);
    commits_.commit_transaction(owner, std::move(transaction));
  }
}

void NodeRegistry::add_eviction(Transaction& transaction, const OwnerId& owner) const {
  proto::NodeRecord record = *state_.nodes.find_record(owner);
  if (record.state() == proto::OWNER_STATE_JOINING) {
    add_owner_deletion(state_, transaction, owner);
    return;
  }
  record.set_state(proto::OWNER_STATE_FAILED);
  record = witness_reports_->update_record(owner, record).value_or(record);
  state_.nodes.add_put(transaction, owner, record);
}

void NodeRegistry::seal_ledgers(const OwnersByName& live_owners) {
  std::erase_if(sealers_, [this](const auto& entry) {
    const proto::NodeRecord* record = state_.nodes.find_record(entry.first);
    return record == nullptr || !may_have_ledger(*record) ||
           record->witness_set().generation() != entry.second.get_witness_generation();
  });
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    if (may_have_ledger(entry.record)) sealers_.try_emplace(owner, context_, reports_, owner);
  }
  for (const auto& [incarnation, report] : reports_.tie_breakers.get_reports()) {
    for (const proto::SealResponse& seal : report.status.seals()) {
      handle_seal_response(incarnation, seal);
    }
  }
  for (auto& [owner, sealer] : sealers_) {
    sealer.send_requests();
    if (commits_.contains(owner)) continue;
    if (auto transaction = sealer.plan_transaction(live_owners)) {
      commits_.commit_transaction(owner, std::move(*transaction));
    }
  }
}

void NodeRegistry::handle_seal_response(const IncarnationId& witness,
                                        const proto::SealResponse& response) {
  const auto iterator = sealers_.find(to_owner_id(response.owner()));
  if (iterator != sealers_.end()) iterator->second.handle_response(witness, response);
}

void NodeRegistry::admit_owners(const OwnersByName& live_owners) {
  for (const auto& [incarnation, report] : reports_.nodes.get_reports()) {
    const OwnerId owner = to_owner_id(report.status.owner());
    if (!reports_.nodes.is_recent(report) || state_.nodes.find_entry(owner) != nullptr ||
        commits_.contains(owner) || !directives_.is_newer_than_name_change(report.status)) {
      continue;
    }
    const std::string& name = report.status.node().name();
    if (is_stopping(state_, name)) continue;
    Transaction transaction{.conditions = {state_.deleted_owners.get_condition(name)}};
    const auto holder = live_owners.find(name);
    if (holder != live_owners.end()) {
      if (!may_take_name(incarnation, holder->second)) continue;
      add_eviction(transaction, holder->second);
    }
    proto::NodeRecord record;
    *record.mutable_node() = report.status.node();
    record.set_state(proto::OWNER_STATE_JOINING);
    state_.nodes.add_put(transaction, owner, record);
    commits_.commit_transaction(owner, std::move(transaction));
    rebalance_time_ = reports_.liveness.get_observed_time() + rebalance_interval;
  }
}

// Of two running processes with one name the newer keeps it, or they would evict each other
// forever. One that was a member before is not the newer, although it resumes after a long pause.
bool NodeRegistry::may_take_name(const IncarnationId& candidate, const OwnerId& holder) const {
  const IncarnationId holder_incarnation = get_incarnation(*state_.nodes.find_record(holder));
  const auto& candidate_report = *reports_.nodes.find_report(candidate);
  if (candidate != holder_incarnation && candidate_report.status.has_former_owner()) {
    return reports_.nodes.is_silent(holder_incarnation);
  }
  const auto* report = reports_.nodes.find_report(holder_incarnation);
  return report == nullptr || !reports_.nodes.is_recent(*report) ||
         report->arrival_index <= candidate_report.arrival_index;
}

void NodeRegistry::update_suspicions() {
  for (const auto& [incarnation, report] : reports_.nodes.get_reports()) {
    for (const proto::Id128& witness : report.status.silent_witnesses()) {
      if (state_.is_owner_active(to_owner_id(report.status.owner()))) {
        suspicion_times_[to_incarnation_id(witness)] = report.time;
      }
    }
  }
  const Duration expiry_time = reports_.liveness.get_observed_time() - suspicion_duration;
  std::erase_if(suspicion_times_, [&](const auto& entry) { return entry.second < expiry_time; });
}

void NodeRegistry::store_witness_sets() {
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    const bool is_joining = entry.record.state() == proto::OWNER_STATE_JOINING;
    const IncarnationId incarnation = get_incarnation(entry.record);
    if (entry.record.state() > proto::OWNER_STATE_FAILED || commits_.contains(owner) ||
        (is_joining &&
         (hold_down_.is_held_down(incarnation) || !reports_.nodes.is_responsive(incarnation)))) {
      continue;
    }
    std::optional<proto::NodeRecord> record = witness_reports_->update_record(owner, entry.record);
    if (!record) continue;
    if (is_joining) record->set_state(proto::OWNER_STATE_ACTIVE);
    commit_record(owner, std::move(*record));
  }
}

void NodeRegistry::propose_witness_sets() {
  const bool may_rebalance = reports_.liveness.get_observed_time() >= rebalance_time_;
  if (may_rebalance) rebalance_time_ = reports_.liveness.get_observed_time() + rebalance_interval;
  WitnessPlanner planner(state_, reports_, hold_down_, unconfirmed_records_, suspicion_times_);
  directives_.set_witness_directory(planner.make_directory());
  std::ptrdiff_t change_count = count_witness_changes();
  for (const auto& [incarnation, report] : reports_.nodes.get_reports()) {
    const OwnerId owner = to_owner_id(report.status.owner());
    const proto::NodeRecord* record = state_.nodes.find_record(owner);
    if (!reports_.nodes.is_recent(report) || record == nullptr || !is_live(*record) ||
        commits_.contains(owner)) {
      continue;
    }
    const bool is_new_change = !has_proposal(*record);
    if (is_new_change && change_count >= max_planned_change_count &&
        record->state() == proto::OWNER_STATE_ACTIVE) {
      if (may_rebalance) rebalance_time_ = {};  // The next pass continues.
      continue;
    }
    if (auto proposal = planner.plan_proposal(*record, report.status, may_rebalance)) {
      proto::NodeRecord changed_record = *record;
      *changed_record.mutable_proposed_witness_set() = std::move(*proposal);
      commit_record(owner, std::move(changed_record));
      if (is_new_change) ++change_count;
    }
  }
}

// An owner that is silent or joining could keep its proposal for a long time, so it does not count.
std::ptrdiff_t NodeRegistry::count_witness_changes() const {
  return std::ranges::count_if(state_.nodes.get_entries(), [this](const auto& entry) {
    const proto::NodeRecord& record = entry.second.record;
    return (has_proposal(record) || unconfirmed_records_.contains(entry.first)) &&
           record.state() == proto::OWNER_STATE_ACTIVE &&
           reports_.nodes.is_responsive(get_incarnation(record));
  });
}

void NodeRegistry::commit_record(const OwnerId& owner, proto::NodeRecord record) {
  Transaction transaction;
  state_.nodes.add_put(transaction, owner, record);
  commits_.commit_transaction(owner, std::move(transaction));
  unconfirmed_records_[owner] = std::move(record);
}

void NodeRegistry::delete_unreferenced_owners() {
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    if (entry.record.state() <= proto::OWNER_STATE_FAILED || state_.is_owner_referenced(owner) ||
        commits_.contains(owner)) {
      continue;
    }
    Transaction transaction;
    add_owner_deletion(state_, transaction, owner);
    commits_.commit_transaction(owner, std::move(transaction));
  }
}

}  // namespace ipsecgw
