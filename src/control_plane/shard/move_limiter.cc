#include "control_plane/shard/move_limiter.h"

namespace ipsecgw {

MoveLimiter::Permit MoveLimiter::acquire_permit(const WorkerId& target, TunnelIndex tunnel_index) {
  Target& entry = targets_[target];
  if (entry.move_count == max_moves_per_worker) {
    entry.waiting_tunnels.insert(tunnel_index);
    return nullptr;
  }
  entry.waiting_tunnels.erase(tunnel_index);
  ++entry.move_count;
  return {this, [target](MoveLimiter* limiter) { limiter->release_permit(target); }};
}

void MoveLimiter::release_permit(const WorkerId& target) {
  Target& entry = targets_.at(target);
  if (--entry.move_count == 0) {
    for (const TunnelIndex tunnel_index : entry.waiting_tunnels)
      work_queue_.add_ready(tunnel_index);
    targets_.erase(target);
  } else if (!entry.waiting_tunnels.empty()) {
    work_queue_.add_ready(entry.waiting_tunnels.extract(entry.waiting_tunnels.begin()).value());
  }
}

}  // namespace ipsecgw
