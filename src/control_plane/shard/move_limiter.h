#pragma once

#include <map>
#include <memory>
#include <set>

#include "control_plane/shard/work_queue.h"

namespace ipsecgw {

// Bounds this controller's concurrent planned moves to each worker, because the target buffers the
// packets of every tunnel that it is acquiring. Failovers and first placements are not limited.
class MoveLimiter {
 public:
  static constexpr std::size_t max_moves_per_worker = 64;

  // Counts as one move until it is destroyed. The limiter must outlive it.
  using Permit = std::shared_ptr<void>;

  explicit MoveLimiter(WorkQueue& work_queue) : work_queue_(work_queue) {}

  // Returns null if target is at its limit. Each move that ends then makes one waiting tunnel
  // ready. That tunnel may no longer need a permit, so the last move makes all of them ready.
  [[nodiscard]] Permit acquire_permit(const WorkerId& target, TunnelIndex tunnel_index);

 private:
  struct Target {
    std::size_t move_count = 0;
    std::set<TunnelIndex> waiting_tunnels;
  };

  void release_permit(const WorkerId& target);

  WorkQueue& work_queue_;
  std::map<WorkerId, Target> targets_;
};

}  // namespace ipsecgw
