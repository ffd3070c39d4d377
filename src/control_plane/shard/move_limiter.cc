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
  entry.limit = limit;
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
  wake_tunnels(entry, 1);
  if (--entry.move_count > 0) return;
  if (entry.waiting_tunnels.empty()) {
    targets_.erase(target);
  } else if (!timer_.is_pending()) {
    timer_.start_once(idle_interval, [this] { wake_idle_targets(); });
  }
}

void MoveLimiter::wake_tunnels(Target& entry, std::size_t count) {
  for (auto& tunnels = entry.waiting_tunnels; count > 0 && !tunnels.empty(); --count) {
    work_queue_.add_ready(tunnels.extract(tunnels.begin()).value().second);
  }
}

void MoveLimiter::wake_idle_targets() {
  std::erase_if(targets_, [](const auto& target) {
    return target.second.move_count == 0 && target.second.waiting_tunnels.empty();
  });
  for (auto& [target, entry] : targets_) {
    if (entry.move_count > 0) continue;
    wake_tunnels(entry, entry.limit);
    if (!timer_.is_pending()) timer_.start_once(idle_interval, [this] { wake_idle_targets(); });
  }
}

}  // namespace ipsecgw
