#include "control_plane/shard/standby_activator.h"

#include "control_plane/shard/node_commands.h"

namespace ipsecgw {

StandbyActivator::StandbyActivator(ShardServices& services)
    : services_(services), state_(services.controller.state) {
  const auto handle_placement = [this](TunnelIndex index, const auto* previous,
                                       const auto* /*current*/) {
    if (previous != nullptr)
      entries_.erase({to_owner_id(previous->record.worker().owner()), index});
    update_entry(index);
  };
  const auto handle_change = [this](TunnelIndex index, const auto*... /*entries*/) {
    update_entry(index);
  };
  subscriptions_ = {state_.placements.watch_entries(handle_placement),
                    state_.sessions.add_listener(handle_change),
                    state_.tunnels.add_listener(handle_change)};
}

void StandbyActivator::update_entry(TunnelIndex index) {
  const proto::PlacementRecord* placement = state_.placements.find_record(index);
  if (placement == nullptr || !placement->has_standby()) return;
  const WorkerId worker = to_worker_id(placement->worker());
  Entry& entry = entries_[{worker.owner, index}];
  entry.worker_index = worker.index;
  entry.standby = to_worker_id(placement->standby());
  entry.standby_epoch = get_standby_epoch(*placement);
  entry.sa_set_version = 0;
  const proto::TunnelRecord* tunnel = state_.tunnels.find_record(index);
  const proto::SessionRecord* session = state_.sessions.find_record(index);
  if (tunnel == nullptr || session == nullptr) return;
  if (tunnel->is_deleted()) return;  // Its owner may already have deleted the ledger entries.
  entry.sa_set_version = session->sa_set_version();
}

bool StandbyActivator::has_standby(const OwnerId& owner, TunnelIndex index) const {
  const auto position = entries_.find({owner, index});
  return position != entries_.end() && state_.is_owner_active(position->second.standby.owner);
}

void StandbyActivator::activate_standbys(const OwnerId& owner,
                                         const std::array<const Lease*, shard_count>& leases) {
  const proto::NodeRecord* record = state_.nodes.find_record(owner);
  if (record == nullptr || !record->activates_standbys() ||
      record->state() == proto::OWNER_STATE_LOST)
    return;
  const proto::WitnessSets witness_sets = list_witness_sets(*record);
  for (auto position = entries_.lower_bound({owner, 0});
       position != entries_.end() && position->first.first == owner; ++position) {
    const TunnelIndex index = position->first.second;
    const Entry& entry = position->second;
    const Lease* lease = leases[get_shard_index(index)];
    if (lease == nullptr || entry.sa_set_version == 0 ||
        !state_.is_owner_active(entry.standby.owner)) {
      continue;
    }
    auto command =
        create_command<proto::AcquireCommand>(*lease, index, entry.standby, entry.standby_epoch);
    command.set_standby_sa_set_version(entry.sa_set_version);
    proto::CounterSource& source = *command.add_predecessors();
    *source.mutable_worker() = to_proto(WorkerId{owner, entry.worker_index});
    source.set_epoch(entry.standby_epoch - 1);
    *source.mutable_witnesses() = witness_sets;
    services_.outbox.add_acquire(get_node_incarnation(state_, entry.standby), std::move(command));
  }
  services_.outbox.flush_messages();
}

}  // namespace ipsecgw
