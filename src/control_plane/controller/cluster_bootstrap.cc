#include "control_plane/controller/cluster_bootstrap.h"

#include <algorithm>

#include "control_plane/migration/store_migration.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store/reconnections.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

std::uint64_t get_usable_generation(const proto::ClusterRecord& cluster) {
  return cluster.is_restoring() ? 0 : cluster.generation();
}

bool has_earlier_format(const StoreUpdate& update) {
  return std::ranges::any_of(update.events, [](const StoreEvent& event) {
    return event.key == cluster_record_key && migration::needs_migration(event.value.value_or(""));
  });
}

}  // namespace

ClusterBootstrap::ClusterBootstrap(EventLoop& loop, RandomSource& random, Store& store,
                                   ClusterState& state, MasterKey& master_key, Callback callback,
                                   Task on_new_generation, Task on_earlier_format)
    : loop_(loop),
      random_(random),
      store_(store),
      state_(state),
      master_key_(master_key),
      callback_(std::move(callback)),
      on_new_generation_(std::move(on_new_generation)),
      on_earlier_format_(std::move(on_earlier_format)) {
  store.start_watch(scope_.bind_callback([this](const StoreUpdate& update) {
    const bool is_first_update = state_.get_revision() == 0;
    if (ends_generation(update)) {
      scope_.cancel_callbacks();
      on_new_generation_();
    } else if (has_earlier_format(update)) {
      scope_.cancel_callbacks();
      on_earlier_format_();
    } else if (const auto result = state_.apply_update(update); !result) {
      scope_.cancel_callbacks();
      callback_(make_unexpected(result.error()));
    } else if (is_first_update) {
      loop_.post_task(scope_.bind_callback([this] { open_cluster_record(); }));
    }
  }));
}

bool ClusterBootstrap::ends_generation(const StoreUpdate& update) const {
  for (const StoreEvent& event : update.events) {
    if (!generation_ || event.key != cluster_record_key) continue;
    const auto cluster = decode_cluster_record(event.value.value_or(""));
    return !cluster || get_usable_generation(*cluster) != generation_;
  }
  return false;
}

void ClusterBootstrap::open_cluster_record() {
  if (const proto::ClusterRecord* cluster = state_.cluster.find_record("")) {
    generation_ = get_usable_generation(*cluster);
    if (cluster->is_restoring()) {
      return log_warning("waiting until `ipsecgw store restore` has finished");
    }
    if (cluster->has_discarded_sessions()) return replace_discarded_sessions();
    return callback_(open_master_key(*cluster, master_key_).map([&] {
      follow_key_rotations();
      return cluster->generation();
    }));
  }
  proto::ClusterRecord cluster;
  cluster.set_generation(generate_cluster_generation(0, loop_.get_wall_time(), random_));
  set_master_key(cluster, master_key_, random_);
  Transaction transaction;
  state_.cluster.add_put(transaction, "", cluster);
  store_.commit_transaction(
      std::move(transaction),
      scope_.bind_callback([this](CommitOutcome /*outcome*/) { open_cluster_record(); }));
}

// Every controller does this. The condition keeps a slow one from deleting a new session.
void ClusterBootstrap::replace_discarded_sessions() {
  std::vector<Transaction> transactions;
  for (const auto& [index, entry] : state_.sessions.get_entries()) {
    if (transactions.empty() ||
        transactions.back().writes.size() + 2 > Transaction::max_operation_count) {
      transactions.push_back({.conditions = {state_.cluster.get_condition("")}});
    }
    std::vector<StoreWrite>& writes = transactions.back().writes;
    writes.push_back({state_.sessions.get_condition(index).key, std::nullopt});
    if (auto write = plan_reconnection(index, entry.record)) writes.push_back(std::move(*write));
  }
  if (transactions.empty()) {
    proto::ClusterRecord cluster = *state_.cluster.find_record("");
    cluster.clear_has_discarded_sessions();
    state_.cluster.add_put(transactions.emplace_back(), "", cluster);
  }
  const auto pending_count = std::make_shared<std::size_t>(transactions.size());
  for (Transaction& transaction : transactions) {
    store_.commit_transaction(
        std::move(transaction),
        scope_.bind_callback([this, pending_count](CommitOutcome /*outcome*/) {
          if (--*pending_count == 0) open_cluster_record();
        }));
  }
}

void ClusterBootstrap::follow_key_rotations() {
  key_subscription_ = state_.cluster.add_listener(
      [this](const auto& /*key*/, const auto* /*previous*/, const auto* current) {
        const Expected<void> status = select_master_key(current->record, master_key_);
        if (status) return;
        scope_.cancel_callbacks();
        callback_(make_unexpected(status.error()));
      });
}

}  // namespace ipsecgw
