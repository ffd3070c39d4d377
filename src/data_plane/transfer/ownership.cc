#include "data_plane/transfer/ownership.h"

#include "shared/common/error.h"

namespace ipsecgw {

bool Ownership::start_acquire(Epoch epoch, bool is_takeover) {
  if (epoch <= fence_) return false;
  raise_fence(epoch, OwnershipPhase::collecting);
  acquired_epoch_ = epoch;
  is_takeover_ = is_takeover;
  return true;
}

void Ownership::start_registration() {
  IPSECGW_CHECK(phase_ == OwnershipPhase::collecting, "epoch={} is registered in phase={}", fence_,
                static_cast<int>(phase_));
  phase_ = OwnershipPhase::registering;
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
  if (epoch < acquired_epoch_ || (epoch == acquired_epoch_ && !is_takeover_)) return false;
  // A target above epoch may still repeat its request. It needs none of the deleted counters,
  // because it also collects from the target of epoch or from a successor of that worker.
  if (epoch >= fence_) raise_fence(epoch, OwnershipPhase::idle);
  return true;
}

void Ownership::raise_fence(Epoch epoch, OwnershipPhase phase) {
  fence_ = epoch;
  phase_ = phase;
  is_release_repeatable_ = false;
}

}  // namespace ipsecgw
