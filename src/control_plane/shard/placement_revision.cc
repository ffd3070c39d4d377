#include "control_plane/shard/placement_revision.h"

#include "control_plane/store/activated_worker.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

proto::PlacementRecord adopt_tenure(const TunnelRecords& records, const ReportedTenure& tenure) {
  proto::PlacementRecord placement =
      create_next_placement(records.placement, tenure.worker, tenure.epoch);
  // A standby can report its takeover before the mirror shows the owner's failure.
  if (records.placement != nullptr && records.placement->has_standby() &&
      tenure.epoch == get_standby_epoch(*records.placement)) {
    placement.set_is_failover(true);
  }
  if (tenure.lineage != 0 || records.placement == nullptr) {
    placement.set_lineage(tenure.lineage != 0
                              ? tenure.lineage
                              : make_tenure_id(tenure.worker, records.index, tenure.epoch));
    return placement;
  }
  // It may still need their counters.
  placement.set_lineage(records.placement->lineage());
  const proto::PlacementRecord acquire = records.create_acquire(tenure.worker);
  for (const proto::Predecessor& predecessor : acquire.predecessors()) {
    if (get_owner_state(records.state, predecessor.worker()) != proto::OWNER_STATE_LOST) {
      *placement.add_predecessors() = predecessor;
    }
  }
  return placement;
}

// Both controllers must choose the same worker, or each would take the tunnel back forever.
proto::PlacementRecord resolve_conflict(const TunnelRecords& records,
                                        const ReportedTenure& tenure) {
  const auto get_rank = [&](const WorkerId& worker) {
    return std::pair(records.state.is_owner_active(worker.owner), worker);
  };
  const WorkerId own_worker = to_worker_id(records.placement->worker());
  proto::PlacementRecord acquire =
      records.create_acquire(std::max(get_rank(own_worker), get_rank(tenure.worker)).second);
  proto::Predecessor& rival = *acquire.add_predecessors();
  *rival.mutable_worker() = to_proto(tenure.worker);
  rival.set_epoch(tenure.epoch);
  // The tenure that inherited nothing has started a lineage.
  if (tenure.lineage != 0 &&
      acquire.lineage() == make_tenure_id(own_worker, records.index, tenure.epoch)) {
    acquire.set_lineage(tenure.lineage);
  }
  return acquire;
}

}  // namespace

std::optional<proto::PlacementRecord> revise_placement(const TunnelRecords& records,
                                                       const ReportedTenure& tenure) {
  if (records.assignment == nullptr || tenure.epoch < records.get_epoch()) return std::nullopt;
  const proto::PlacementRecord* placement = records.placement;
  if (placement != nullptr && tenure.epoch == placement->epoch()) {
    if (tenure.worker == to_worker_id(placement->worker())) return std::nullopt;
    // The owner had another standby than the mirror names.
    if (records.implied_acquire && tenure.lineage != 0) return adopt_tenure(records, tenure);
    return resolve_conflict(records, tenure);
  }
  if (records.state.nodes.find_record(tenure.worker.owner) != nullptr) {
    return adopt_tenure(records, tenure);
  }
  if (placement == nullptr) return std::nullopt;
  // That owner is gone, and only a front end still has its epoch.
  proto::PlacementRecord acquire = records.create_acquire(to_worker_id(placement->worker()));
  acquire.set_epoch(std::max(acquire.epoch(), tenure.epoch + 1));
  return acquire;
}

}  // namespace ipsecgw
