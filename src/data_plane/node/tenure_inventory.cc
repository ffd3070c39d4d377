#include "data_plane/node/tenure_inventory.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

void TenureInventory::apply_status(const proto::TunnelStatus& status) {
  const TunnelIndex index = status.tunnel_index();
  const WorkerId worker = to_worker_id(status.worker());
  if (const auto previous = tenures_.find({index, worker.index}); previous != tenures_.end()) {
    // The worker has refused a command for another tunnel with the same index.
    if (status.phase() == proto::TUNNEL_PHASE_DISCARDED && status.epoch() <= previous->second.epoch)
      return;
    digest_ ^= make_tenure_id(worker, index, previous->second.epoch);
    tenures_.erase(previous);
  }
  if (status.phase() > proto::TUNNEL_PHASE_ACTIVE ||
      (status.is_takeover() && status.phase() != proto::TUNNEL_PHASE_ACTIVE)) {
    return;
  }
  tenures_[{index, worker.index}] = {status.tunnel_uid(), status.epoch(), status.lineage(),
                                     status.is_takeover()};
  digest_ ^= make_tenure_id(worker, index, status.epoch());
}

proto::NodeInventory TenureInventory::list_tenures(const OwnerId& owner) const {
  proto::NodeInventory inventory;
  *inventory.mutable_owner() = to_proto(owner);
  for (const auto& [key, tenure] : tenures_) {
    proto::TunnelStatus& status = *inventory.add_tenures();
    status.set_tunnel_index(key.first);
    status.set_tunnel_uid(tenure.tunnel_uid);
    status.set_epoch(tenure.epoch);
    *status.mutable_worker() = to_proto(WorkerId{owner, key.second});
    status.set_phase(tenure.lineage != 0 ? proto::TUNNEL_PHASE_ACTIVE
                                         : proto::TUNNEL_PHASE_ACQUIRING);
    status.set_lineage(tenure.lineage);
    status.set_is_takeover(tenure.is_takeover);
  }
  return inventory;
}

}  // namespace ipsecgw
