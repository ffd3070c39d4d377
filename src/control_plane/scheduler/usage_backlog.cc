#include "control_plane/scheduler/usage_backlog.h"

namespace ipsecgw {

void UsageBacklog::start_after_outage() {
  const TimePoint time = loop_.get_time();
  if (time <= std::exchange(next_call_deadline_, time + max_call_interval)) return;
  deadline_ = time + timeout;
  hour_ = clock_.find_resumable_hour();
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    if (hour_) pending_owners_.insert(owner);
  }
}

void UsageBacklog::finish_owner(const OwnerId& owner) {
  start_after_outage();
  pending_owners_.erase(owner);
}

std::optional<UnixHour> UsageBacklog::find_pending_hour() {
  start_after_outage();
  const TimePoint time = loop_.get_time();
  std::erase_if(pending_owners_, [&](const OwnerId& owner) {
    const proto::NodeRecord* node = state_.nodes.find_record(owner);
    return node == nullptr || node->state() > proto::OWNER_STATE_ACTIVE || time >= deadline_;
  });
  return pending_owners_.empty() ? std::nullopt : hour_;
}

}  // namespace ipsecgw
