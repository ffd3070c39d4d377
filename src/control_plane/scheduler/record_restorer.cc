#include "control_plane/scheduler/record_restorer.h"

#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// A new epoch of the lease fences this scheduler's later writes, and starts its successor.
void restart_scheduler(const ClusterState& state, CommitQueue& commits) {
  const proto::LeaseRecord* current = state.leases.find_record(scheduler_lease_index);
  if (current == nullptr ||
      commits.has_queued_write(state.leases.get_condition(scheduler_lease_index).key)) {
    return;
  }
  proto::LeaseRecord lease = *current;
  lease.set_epoch(lease.epoch() + 1);
  Change change;
  state.leases.add_put(change.transaction, scheduler_lease_index, lease);
  commits.enqueue_change(std::move(change));
}

}  // namespace

std::vector<Subscription> restore_overwritten_records(const ClusterState& state,
                                                      CommitQueue& commits) {
  const auto watch_table = [&](const auto& table) {
    return table.add_listener(
        [&state, &commits, &table](const auto& key, const auto* previous, const auto* /*current*/) {
          if (!table.get_damaged_keys().contains(key)) return;
          // In these cases, previous may not be the latest valid value.
          const std::string store_key = table.get_condition(key).key;
          if (state.get_snapshot_revision() == state.get_revision() ||
              commits.has_queued_write(store_key)) {
            return restart_scheduler(state, commits);
          }
          if (previous == nullptr || previous->is_damaged) return;
          log_warning("restoring the previous value of store record {key}", store_key);
          Change change;
          table.add_put(change.transaction, key, previous->record);
          commits.enqueue_change(std::move(change));
        });
  };
  return {watch_table(state.tenants),   watch_table(state.networks),
          watch_table(state.tunnels),   watch_table(state.assignments),
          watch_table(state.endpoints), watch_table(state.users),
          watch_table(state.tokens),    watch_table(state.node_settings)};
}

}  // namespace ipsecgw
