// One worker's part in acquire(tunnel, epoch, predecessors), for one tunnel index.
//
//          start_acquire()              start_registration()               activate()
//   idle ----------------> collecting ---------------------> registering -----------> active
//
// In every phase, start_acquire() with a later epoch leads to collecting, and release() and
// discard() lead to idle. The fence is the highest epoch that any of the three has accepted, so a
// worker that has given its counters to epoch E never again uses them under an epoch up to E.
//
// A takeover is an acquire that no controller has confirmed. The controllers may have given its
// epoch to another worker, so release() and discard() accept that epoch too.
#pragma once

#include "shared/common/identifiers.h"

namespace ipsecgw {

enum class OwnershipPhase : std::uint8_t { idle, collecting, registering, active };

// An object must last as long as its WorkerId answers, even if the tunnel is deleted.
class Ownership {
 public:
  [[nodiscard]] OwnershipPhase get_phase() const { return phase_; }
  // Returns the epoch of the latest acquire. Outside the idle phase it equals the fence.
  [[nodiscard]] Epoch get_acquired_epoch() const { return acquired_epoch_; }

  [[nodiscard]] Epoch get_fence() const { return fence_; }

  // Returns false, and changes nothing, unless epoch is above the fence. So no tenure starts twice.
  [[nodiscard]] bool start_acquire(Epoch epoch, bool is_takeover = false);
  // Whether the latest acquire is a takeover.
  [[nodiscard]] bool is_takeover() const { return is_takeover_; }
  void confirm_takeover() { is_takeover_ = false; }
  // Requires the collecting phase. The caller must now raise its ledger to the collected counters.
  void start_registration();
  // Requires the registering phase, and that the ledger has committed the registration.
  void activate();

  [[nodiscard]] bool can_release(Epoch epoch) const {
    return epoch > fence_ || (epoch == fence_ && (is_release_repeatable_ || is_takeover_));
  }
  // Requires can_release(epoch), which then stays true until the fence changes, even if the
  // takeover is confirmed. The caller has named its successor, and releases once its packets have
  // drained.
  void accept_release(Epoch epoch) { is_release_repeatable_ |= epoch == fence_; }
  // Requires can_release(epoch). The caller then sends its counters to the target of epoch.
  void release(Epoch epoch);

  // Returns false, and changes nothing, if the worker has acquired epoch or a later one.
  // Otherwise the caller deletes its keys and counters.
  [[nodiscard]] bool discard(Epoch epoch);

 private:
  void raise_fence(Epoch epoch, OwnershipPhase phase);

  Epoch fence_ = 0;
  Epoch acquired_epoch_ = 0;
  OwnershipPhase phase_ = OwnershipPhase::idle;
  bool is_takeover_ = false;
  bool is_release_repeatable_ = false;  // A release to the epoch of the fence was accepted.
};

}  // namespace ipsecgw
