#include "simulator/store_monitor.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw::simulator {
namespace {

bool needs_scheduler_lease(const ClusterState& state, std::string_view key) {
  return key.starts_with(state.nodes.get_prefix()) ||
         key.starts_with(state.frontends.get_prefix()) ||
         key.starts_with(state.scheduler_commits.get_prefix());
}

template <typename Key, typename Record>
Subscription print_changes(Trace& trace, const Table<Key, Record>& table) {
  if (!trace.is_verbose()) return nullptr;
  return table.add_listener([&](const Key& key, const auto* /*previous*/, const auto* current) {
    trace.print_event("store {}{}: {}", table.get_prefix(), format_key(key),
                      current == nullptr ? "deleted" : current->record.ShortDebugString());
  });
}

}  // namespace

template <typename Key, typename Record>
void StoreMonitor::watch_table(const Table<Key, Record>& table) {
  subscriptions_.push_back(print_changes(trace_, table));
  subscriptions_.push_back(
      table.add_listener([this](const Key& key, const auto* previous, const auto* current) {
        if (current == nullptr || has_rolled_back()) return;
        this->check_change(key, previous == nullptr ? Record::default_instance() : previous->record,
                           current->record);
      }));
}

StoreMonitor::StoreMonitor(Cluster& cluster)
    : store_(cluster.store),
      state_(cluster.store.get_state()),
      trace_(cluster.trace),
      subscriptions_{print_changes(trace_, state_.tunnels),
                     print_changes(trace_, state_.assignments),
                     print_changes(trace_, state_.frontends)} {
  cluster.store.add_commit_observer(std::bind_front(&StoreMonitor::check_writer, this));
  watch_table(state_.leases);
  watch_table(state_.nodes);
  watch_table(state_.placements);
  watch_table(state_.sessions);
}

void StoreMonitor::check_writer(const IncarnationId& writer, const Transaction& transaction) {
  if (has_rolled_back()) return;
  for (const StoreWrite& write : transaction.writes) {
    if (!needs_scheduler_lease(state_, write.key)) continue;
    const proto::LeaseRecord* lease = state_.leases.find_record(scheduler_lease_index);
    if (lease == nullptr || to_incarnation_id(lease->holder()) != writer) {
      trace_.report_violation("lease fencing",
                              "a controller without the scheduler's lease wrote {}", write.key);
    }
  }
}

void StoreMonitor::check_change(std::uint32_t index, const proto::LeaseRecord& previous,
                                const proto::LeaseRecord& current) {
  if (current.epoch() <= previous.epoch()) {
    trace_.report_violation("epoch order", "lease {} went from epoch {} to {}", index,
                            previous.epoch(), current.epoch());
  }
  if (previous.has_holder()) trace_.count_event("scheduler takeovers");
}

void StoreMonitor::check_change(const OwnerId& owner, const proto::NodeRecord& previous,
                                const proto::NodeRecord& current) {
  const bool has_new_witnesses =
      current.witness_set().generation() != previous.witness_set().generation();
  const bool is_failed = current.state() >= proto::OWNER_STATE_FAILED;
  if (failed_owners_.contains(owner) &&
      (!is_failed || current.witness_set().generation() < previous.witness_set().generation())) {
    trace_.report_violation(
        "failure finality", "the failed owner {} of {} is now {} with witness generation {}",
        owner.to_string(), current.node().name(), proto::OwnerState_Name(current.state()),
        current.witness_set().generation());
  }
  if (is_failed) failed_owners_.insert(owner);
  if (has_new_witnesses && previous.has_witness_set()) trace_.count_event("witness changes");
  if (current.state() == proto::OWNER_STATE_SEALED) trace_.count_event("sealed ledgers");
  if (current.state() == proto::OWNER_STATE_LOST) trace_.count_event("lost ledgers");
}

void StoreMonitor::check_change(TunnelIndex index, const proto::PlacementRecord& previous,
                                const proto::PlacementRecord& current) {
  if (current.epoch() == previous.epoch() &&
      to_worker_id(current.worker()) == to_worker_id(previous.worker()))
    return;
  const Epoch highest_epoch = std::exchange(highest_epochs_[index], current.epoch());
  // Two controllers that both run the shard can start one epoch on different workers.
  if (current.epoch() < highest_epoch + (previous.has_worker() ? 0 : 1)) {
    trace_.report_violation("epoch order", "tunnel index {} is acquired at epoch {} after epoch {}",
                            index, current.epoch(), highest_epoch);
  }
  if (previous.has_worker()) {
    trace_.count_event(
        state_.is_owner_active(to_owner_id(previous.worker().owner())) ? "moves" : "failovers");
    if (!previous.is_active()) trace_.count_event("superseded acquires");
  } else if (highest_epoch != 0) {
    trace_.count_event("reused tunnel indexes");
  }
}

void StoreMonitor::check_change(TunnelIndex index, const proto::SessionRecord& previous,
                                const proto::SessionRecord& current) {
  if (current.sa_set_version() < previous.sa_set_version()) {
    trace_.report_violation("SA order", "the SA set of tunnel index {} went from version {} to {}",
                            index, previous.sa_set_version(), current.sa_set_version());
  }
}

}  // namespace ipsecgw::simulator
