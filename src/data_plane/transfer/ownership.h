// One worker's part in acquire(tunnel, epoch, predecessors), for one tunnel index.
//
//          start_acquire()              start_registration()               activate()
//   idle ----------------> collecting ---------------------> registering -----------> active
//
// In every phase, start_acquire() with a later epoch leads to collecting, and release() and
// discard() lead to idle. The fence is the highest epoch that any of the three has accepted, so a
// worker that has given its counters to epoch E never again uses them under an epoch up to E.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "shared/common/identifiers.h"
#include "shared/ledger/node_channel.h"

namespace ipsecgw {

enum class OwnershipPhase : std::uint8_t { idle, collecting, registering, active };

// A predecessor whose counters the target has not yet merged.
struct PendingPredecessor {
  WorkerId worker;
  std::optional<NodeAddress>
      address;                        // Where to ask for a release. Unset while it is being sealed.
  std::vector<SaId> released_sa_ids;  // The parts of its release that have arrived.
};

// An object must last as long as its WorkerId answers, even if the tunnel is deleted.
class Ownership {
 public:
  [[nodiscard]] OwnershipPhase get_phase() const { return phase_; }
  // Returns the epoch of the latest acquire. Outside the idle phase it equals the fence.
  [[nodiscard]] Epoch get_acquired_epoch() const { return acquired_epoch_; }

  // Returns false, and changes nothing, unless epoch is above the fence. local_worker is omitted
  // from predecessors, because it still has its own counters.
  [[nodiscard]] bool start_acquire(Epoch epoch, const WorkerId& local_worker,
                                   std::span<const WorkerId> predecessors);

  // Empty outside the collecting phase.
  [[nodiscard]] std::span<const PendingPredecessor> get_pending_predecessors() const {
    return pending_;
  }
  // Returns whether the acquire of epoch is in progress and lacks the counters of predecessor.
  [[nodiscard]] bool is_pending(Epoch epoch, const WorkerId& predecessor) const;

  // Each of these three requires that predecessor is pending.
  void set_predecessor_address(const WorkerId& predecessor, const NodeAddress& address);
  // The caller has merged all the counters of predecessor.
  void record_collection(const WorkerId& predecessor);
  // The caller has merged those of sa_id, one of the sa_count SAs that predecessor released.
  void record_released_sa(const WorkerId& predecessor, SaId sa_id, std::size_t sa_count);

  // Returns false unless the phase is collecting and no predecessor is pending. Otherwise the
  // caller must now raise its ledger to the merged counters.
  [[nodiscard]] bool start_registration();
  // Requires the registering phase, and that the ledger has committed the registration.
  void activate();

  [[nodiscard]] bool can_release(Epoch epoch) const {
    return epoch > fence_ || (epoch == fence_ && is_release_repeatable_);
  }
  // Requires can_release(epoch). The caller then sends its counters to the target of epoch.
  void release(Epoch epoch);

  // Returns false, and changes nothing, if the worker has acquired epoch or a later one.
  // Otherwise the caller deletes its keys and counters.
  [[nodiscard]] bool discard(Epoch epoch);

 private:
  void raise_fence(Epoch epoch, OwnershipPhase phase);
  [[nodiscard]] std::vector<PendingPredecessor>::iterator get_pending(const WorkerId& predecessor);

  Epoch fence_ = 0;
  Epoch acquired_epoch_ = 0;
  OwnershipPhase phase_ = OwnershipPhase::idle;
  bool is_release_repeatable_ = false;  // release() was the last to set the fence.
  std::vector<PendingPredecessor> pending_;
};

}  // namespace ipsecgw
