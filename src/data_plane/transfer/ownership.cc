#include "data_plane/transfer/ownership.h"

#include <algorithm>

namespace ipsecgw {

bool Ownership::start_acquire(Epoch epoch, const WorkerId& local_worker,
                              std::span<const WorkerId> predecessors) {
  if (epoch <= fence_) return false;
  raise_fence(epoch, OwnershipPhase::collecting);
  acquired_epoch_ = epoch;
  for (const WorkerId& predecessor : predecessors) {
    if (predecessor != local_worker && !is_pending(epoch, predecessor)) {
      pending_.push_back({.worker = predecessor});
    }
  }
  return true;
}

bool Ownership::is_pending(Epoch epoch, const WorkerId& predecessor) const {
  return epoch == fence_ &&
         std::ranges::find(pending_, predecessor, &PendingPredecessor::worker) != pending_.end();
}

void Ownership::set_predecessor_address(const WorkerId& predecessor, const NodeAddress& address) {
  get_pending(predecessor)->address = address;
}

void Ownership::record_collection(const WorkerId& predecessor) {
  pending_.erase(get_pending(predecessor));
}

void Ownership::record_released_sa(const WorkerId& predecessor, SaId sa_id, std::size_t sa_count) {
  std::vector<SaId>& sa_ids = get_pending(predecessor)->released_sa_ids;
  if (std::ranges::find(sa_ids, sa_id) == sa_ids.end()) sa_ids.push_back(sa_id);
  if (sa_ids.size() >= sa_count) record_collection(predecessor);
}

bool Ownership::start_registration() {
  if (phase_ != OwnershipPhase::collecting || !pending_.empty()) return false;
  phase_ = OwnershipPhase::registering;
  return true;
}

void Ownership::activate() {
  IPSECGW_CHECK(phase_ == OwnershipPhase::registering, "epoch={} is activated in phase={}", fence_,
                static_cast<int>(phase_));
  phase_ = OwnershipPhase::active;
}

void Ownership::release(Epoch epoch) {
  IPSECGW_CHECK(can_release(epoch), "release to epoch={} with fence={}", epoch, fence_);
  raise_fence(epoch, OwnershipPhase::idle);
  is_release_repeatable_ = true;
}

bool Ownership::discard(Epoch epoch) {
  if (epoch <= acquired_epoch_) return false;
  // A target above epoch may still repeat its request. It needs none of the deleted counters,
  // because it also collects from the target of epoch or from a successor of that worker.
  if (epoch >= fence_) raise_fence(epoch, OwnershipPhase::idle);
  return true;
}

void Ownership::raise_fence(Epoch epoch, OwnershipPhase phase) {
  fence_ = epoch;
  phase_ = phase;
  is_release_repeatable_ = false;
  pending_.clear();
}

std::vector<PendingPredecessor>::iterator Ownership::get_pending(const WorkerId& predecessor) {
  const auto position = std::ranges::find(pending_, predecessor, &PendingPredecessor::worker);
  IPSECGW_CHECK(position != pending_.end(), "worker {} of owner {} is not pending at epoch={}",
                predecessor.index, predecessor.owner.to_string(), fence_);
  return position;
}

}  // namespace ipsecgw
