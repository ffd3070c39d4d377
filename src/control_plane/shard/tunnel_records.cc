#include "control_plane/shard/tunnel_records.h"

#include "control_plane/store/activated_worker.h"
#include "control_plane/store/first_epoch.h"
#include "control_plane/store/target_worker.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

proto::PlacementRecord create_next_acquire(const proto::PlacementRecord& placement,
                                           const WorkerId& target, Epoch epoch) {
  proto::PlacementRecord acquire = create_next_placement(&placement, target, epoch);
  acquire.set_version(1);
  acquire.set_lineage(placement.lineage());
  *acquire.mutable_predecessors() = placement.predecessors();
  proto::Predecessor& latest = *acquire.add_predecessors();
  *latest.mutable_worker() = placement.worker();
  latest.set_epoch(placement.epoch());
  return acquire;
}

proto::PlacementRecord create_standby_acquire(const proto::PlacementRecord& placement) {
  return create_next_acquire(placement, to_worker_id(placement.standby()),
                             get_standby_epoch(placement));
}

const proto::NodeRecord* find_owner_record(const ClusterState& state,
                                           const proto::PlacementRecord& placement) {
  return state.nodes.find_record(to_owner_id(placement.worker().owner()));
}

std::shared_ptr<const proto::PlacementRecord> derive_implied_acquire(
    const ClusterState& state, const proto::PlacementRecord* placement) {
  if (placement == nullptr || !placement->has_standby()) return nullptr;
  const proto::NodeRecord* owner = find_owner_record(state, *placement);
  if (owner == nullptr || owner->state() < proto::OWNER_STATE_FAILED) return nullptr;
  return std::make_shared<proto::PlacementRecord>(create_standby_acquire(*placement));
}

bool is_target_lost(const TunnelRecords& records) {
  return get_owner_state(records.state, records.placement->worker()) == proto::OWNER_STATE_LOST;
}

}  // namespace

std::optional<TunnelRecords> TunnelRecords::find(const ClusterState& state, TunnelIndex index) {
  static const Stored<proto::NetworkRecord> empty_network{};
  const auto* tunnel = state.tunnels.find_entry(index);
  if (tunnel == nullptr || tunnel->is_damaged) return std::nullopt;
  const auto* network = state.networks.find_entry(tunnel->record.vni());
  const auto* session = state.sessions.find_record(index);
  const auto* placement = state.placements.find_record(index);
  const auto implied_acquire = derive_implied_acquire(state, placement);
  return TunnelRecords{
      .state = state,
      .index = index,
      .tunnel = *tunnel,
      .network = network != nullptr ? *network : empty_network,
      .session = session != nullptr ? *session : proto::SessionRecord::default_instance(),
      .assignment = state.assignments.find_record(index),
      .placement = implied_acquire ? implied_acquire.get() : placement,
      .implied_acquire = implied_acquire};
}

Epoch TunnelRecords::get_epoch() const {
  return placement != nullptr ? placement->epoch() : get_first_epoch(tunnel.create_revision);
}

// A standby may have taken over before the ledger was lost, so only its status can end its lineage.
TenureId TunnelRecords::get_lineage() const {
  const auto& predecessors = placement->predecessors();
  const bool is_lost =
      !implied_acquire && !predecessors.empty() &&
      std::all_of(predecessors.begin(), predecessors.end(), [this](const auto& predecessor) {
        return get_owner_state(state, predecessor.worker()) == proto::OWNER_STATE_LOST;
      });
  return is_lost ? make_tenure_id(to_worker_id(placement->worker()), index, placement->epoch())
                 : placement->lineage();
}

SaOrigin TunnelRecords::get_child_origin() const {
  // The revision exceeds the serial numbers of a lost record, and stands still without the store.
  const std::uint64_t serial_number =
      std::max<std::uint64_t>(state.get_revision(), session.sa_set_version() + 1);
  if (placement != nullptr && !is_target_lost(*this)) return {get_lineage(), serial_number};
  // The next acquire starts a lineage.
  const std::optional<WorkerId> target = choose_target();
  return {target ? make_tenure_id(*target, index, create_acquire(*target).epoch()) : 0,
          serial_number};
}

Revision TunnelRecords::get_settings_revision() const {
  const auto* endpoint = find_endpoint();
  return std::max(tunnel.mod_revision, endpoint != nullptr ? endpoint->mod_revision : 0);
}

const proto::NodeDescriptor& TunnelRecords::get_target_node() const {
  return find_owner_record(state, *placement)->node();
}

const Stored<proto::RemoteEndpointRecord>* TunnelRecords::find_endpoint() const {
  return tunnel.record.has_remote_session() ? state.endpoints.find_entry(tunnel.record.vni())
                                            : nullptr;
}

const proto::NodeDescriptor* TunnelRecords::find_standby_node() const {
  if (placement == nullptr) return nullptr;
  const auto* record = state.nodes.find_record(to_owner_id(placement->standby().owner()));
  return record != nullptr && record->state() == proto::OWNER_STATE_ACTIVE ? &record->node()
                                                                           : nullptr;
}

std::optional<WorkerId> TunnelRecords::choose_target() const {
  if (assignment == nullptr) return std::nullopt;
  return select_target_worker(state, *assignment, placement);
}

proto::PlacementRecord TunnelRecords::create_acquire(const WorkerId& target) const {
  if (placement == nullptr) {
    proto::PlacementRecord acquire;
    *acquire.mutable_worker() = to_proto(target);
    acquire.set_epoch(get_epoch());
    acquire.set_version(1);
    acquire.set_lineage(make_tenure_id(target, index, get_epoch()));
    return acquire;
  }
  if (!placement->has_standby()) return create_next_acquire(*placement, target, get_epoch() + 1);
  // The standby may start its epoch at any time. If the owner has no record, it may have done so.
  return create_next_acquire(find_owner_record(state, *placement) != nullptr
                                 ? *placement
                                 : create_standby_acquire(*placement),
                             target, get_standby_epoch(*placement) + 1);
}

bool TunnelRecords::is_placement_converged() const {
  return !tunnel.record.is_deleted() && assignment != nullptr && placement != nullptr &&
         placement->is_active() &&
         to_worker_id(placement->worker()) == to_worker_id(assignment->worker()) &&
         state.is_owner_active(to_owner_id(placement->worker().owner()));
}

std::vector<SaId> TunnelRecords::list_lost_sa_ids() const {
  if (placement == nullptr || is_target_lost(*this)) return {};
  const TenureId lineage = get_lineage();
  std::vector<SaId> lost_ids;
  for (const proto::ChildSaSummary& child : session.child_sas()) {
    if (child.lineage() != lineage || lineage == 0) lost_ids.push_back(child.sa_id());
  }
  return lost_ids;
}

proto::OwnerState get_owner_state(const ClusterState& state, const proto::WorkerId& worker) {
  const OwnerId owner = to_owner_id(worker.owner());
  const proto::NodeRecord* node = state.nodes.find_record(owner);
  return node != nullptr ? node->state() : proto::OWNER_STATE_LOST;
}

}  // namespace ipsecgw
