#include "control_plane/shard/timeout_pacer.h"

namespace ipsecgw {

std::shared_ptr<const TimeoutPacer::Permit> TimeoutPacer::request_permit(TunnelIndex tunnel_index,
                                                                         std::uint64_t priority) {
  const bool is_granted = requests_.empty() && next_grant_time_ <= loop_.get_time();
  auto permit = std::make_shared<Permit>(Permit{tunnel_index, is_granted});
  if (is_granted) {
    next_grant_time_ = loop_.get_time() + interval_;
    return permit;
  }
  requests_.emplace(priority, permit);
  if (!timer_.is_pending()) timer_.start_once(0s, [this] { grant_permits(); });
  return permit;
}

void TimeoutPacer::grant_permits() {
  const TimePoint current_time = loop_.get_time();
  for (; !requests_.empty(); requests_.erase(requests_.begin())) {
    const std::shared_ptr<Permit> permit = requests_.begin()->second.lock();
    if (!permit) continue;
    if (next_grant_time_ > current_time) {
      return timer_.start_once(next_grant_time_ - current_time, [this] { grant_permits(); });
    }
    next_grant_time_ += interval_;
    permit->is_granted = true;
    work_queue_.add_ready(permit->tunnel_index);
  }
}

}  // namespace ipsecgw
