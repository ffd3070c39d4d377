#include "control_plane/scheduler/usage_backlog.h"

namespace ipsecgw {

std::optional<UnixHour> UsageBacklog::find_pending_hour(UnixHour report_hour) {
  const TimePoint time = loop_.get_time();
  if (time > std::exchange(next_call_deadline_, time + max_call_interval)) {
    deadline_ = time + timeout;
    hour_ = clock_.resume_previous_hour(report_hour);
    for (const auto& [owner, entry] : state_.nodes.get_entries()) {
      if (hour_) pending_owners_.insert(owner);
    }
  }
  std::erase_if(pending_owners_, [&](const OwnerId& owner) {
    const proto::NodeRecord* node = state_.nodes.find_record(owner);
    return node == nullptr || node->state() > proto::OWNER_STATE_ACTIVE || time >= deadline_;
  });
  return pending_owners_.empty() ? std::nullopt : hour_;
}

}  // namespace ipsecgw
