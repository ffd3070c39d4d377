#include "control_plane/shard/timeout_pacer.h"

namespace ipsecgw {

std::shared_ptr<const TimeoutPacer::Permit> TimeoutPacer::request_permit(TunnelIndex tunnel_index,
                                                                         std::uint64_t priority) {
  const bool is_granted = requests_.empty() && bucket_.take_tokens(loop_.get_time());
  auto permit = std::make_shared<Permit>(Permit{tunnel_index, is_granted});
  if (is_granted) return permit;
  requests_.emplace(priority, permit);
  if (!timer_.is_pending()) timer_.start_once(0s, [this] { grant_permits(); });
  return permit;
}

void TimeoutPacer::grant_permits() {
  const TimePoint current_time = loop_.get_time();
  for (; !requests_.empty(); requests_.erase(requests_.begin())) {
    const std::shared_ptr<Permit> permit = requests_.begin()->second.lock();
    if (!permit) continue;
    if (!bucket_.take_tokens(current_time)) {
      return timer_.start_once(bucket_.get_available_time() - current_time,
                               [this] { grant_permits(); });
    }
    permit->is_granted = true;
    work_queue_.add_ready(permit->tunnel_index);
  }
}

}  // namespace ipsecgw
