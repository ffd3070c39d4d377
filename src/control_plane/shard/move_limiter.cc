#include "control_plane/shard/move_limiter.h"

namespace ipsecgw {

MoveLimiter::Permit MoveLimiter::acquire_permit(const WorkerId& target, TunnelIndex tunnel_index) {
  return acquire_within_limit(target, max_moves_per_worker, tunnel_index, /*priority=*/0);
}

MoveLimiter::Permit MoveLimiter::acquire_recovery_permit(TunnelIndex tunnel_index,
                                                         std::uint64_t priority) {
  return acquire_within_limit(WorkerId{}, max_recovery_count, tunnel_index, priority);
}

MoveLimiter::Permit MoveLimiter::acquire_within_limit(const WorkerId& target, std::size_t limit,
                                                      TunnelIndex tunnel_index,
                                                      std::uint64_t priority) {
  Target& entry = targets_[target];
  if (entry.move_count == limit) {
    entry.waiting_tunnels.emplace(priority, tunnel_index);
    return nullptr;
  }
  entry.waiting_tunnels.erase({priority, tunnel_index});
  ++entry.move_count;
  return {this, [target](MoveLimiter* limiter) { limiter->release_permit(target); }};
}

void MoveLimiter::release_permit(const WorkerId& target) {
  Target& entry = targets_.at(target);
  if (--entry.move_count == 0) {
    for (const auto& [priority, tunnel_index] : entry.waiting_tunnels)
      work_queue_.add_ready(tunnel_index);
    targets_.erase(target);
  } else if (!entry.waiting_tunnels.empty()) {
    work_queue_.add_ready(
        entry.waiting_tunnels.extract(entry.waiting_tunnels.begin()).value().second);
  }
}

}  // namespace ipsecgw
