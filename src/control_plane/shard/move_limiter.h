#pragma once

#include <map>
#include <memory>
#include <set>

#include "control_plane/shard/work_queue.h"

namespace ipsecgw {

// Bounds this controller's concurrent planned moves to each worker, because the target buffers the
// packets of every tunnel that it is acquiring. Failovers and first placements are not limited.
//
// It also bounds the acquires of tunnels whose counters are lost. Each needs an IKE exchange
// afterwards, which would otherwise wait in the store's queue behind the acquires of all others.
class MoveLimiter {
 public:
  static constexpr std::size_t max_moves_per_worker = 64;
  static constexpr std::size_t max_recovery_count = 256;

  static constexpr Duration idle_interval = 20ms;

  // Counts as one move until it is destroyed. The limiter must outlive it.
  using Permit = std::shared_ptr<void>;

  MoveLimiter(EventLoop& loop, WorkQueue& work_queue) : work_queue_(work_queue), timer_(loop) {}

  // Returns null if target is at its limit. Each move that ends then makes one waiting tunnel
  // ready. That tunnel may no longer need a permit, so while a target has no move, as many as its
  // limit become ready in each idle_interval.
  [[nodiscard]] Permit acquire_permit(const WorkerId& target, TunnelIndex tunnel_index);
  // The same for a tunnel with lost counters. The one with the highest priority is made ready
  // first.
  [[nodiscard]] Permit acquire_recovery_permit(TunnelIndex tunnel_index, std::uint64_t priority);

 private:
  struct Target {
    std::size_t move_count = 0;
    std::size_t limit = 0;
    std::set<std::pair<std::uint64_t, TunnelIndex>, std::greater<>>
        waiting_tunnels;  // By priority.
  };

  [[nodiscard]] Permit acquire_within_limit(const WorkerId& target, std::size_t limit,
                                            TunnelIndex tunnel_index, std::uint64_t priority);
  void release_permit(const WorkerId& target);
  void wake_tunnels(Target& entry, std::size_t count);
  void wake_idle_targets();

  WorkQueue& work_queue_;
  std::map<WorkerId, Target> targets_;  // Recoveries share the zero key.
  Timer timer_;
};

}  // namespace ipsecgw
