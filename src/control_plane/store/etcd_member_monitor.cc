#include "control_plane/store/etcd_member_monitor.h"

#include <fmt/ranges.h>

#include "control_plane/store/store_generation.h"

namespace ipsecgw {
namespace {

constexpr std::string_view unreachable_fault = "is unreachable";

// Returns an empty string for a voting member.
std::string_view describe_fault(const Expected<proto::etcd::StatusResponse>& status) {
  if (!status) {
    if (is_obsolete_generation_error(status.error())) return "has data that a repair gave up";
    return status.error().code == ErrorCode::failed_precondition ? "is in standby"
                                                                 : unreachable_fault;
  }
  if (status->is_learner()) return "is a learner";
  return status->leader() == 0 ? "has no quorum" : "";
}

}  // namespace

EtcdMemberMonitor::EtcdMemberMonitor(EventLoop& loop, EtcdConnection& connection,
                                     const std::vector<Endpoint>& endpoints)
    : connection_(connection), poll_timer_(loop) {
  for (const Endpoint& endpoint : endpoints) members_.push_back({endpoint, unreachable_fault});
  poll_members();
  poll_timer_.start_periodic(poll_interval, [this] { poll_members(); });
}

void EtcdMemberMonitor::set_expected_members(const std::vector<Endpoint>& endpoints) {
  for (MemberStatus& member : members_) {
    member.is_expected = std::ranges::count(endpoints, member.endpoint) > 0;
  }
}

std::string EtcdMemberMonitor::describe_faults() const {
  std::vector<std::string> faults;
  for (const MemberStatus& member : members_) {
    if (member.fault.empty() || !member.is_expected) continue;
    faults.push_back(fmt::format("store member {} {}", member.endpoint.to_string(), member.fault));
  }
  return fmt::format("{}", fmt::join(faults, "; "));
}

// With one call to a member at a time, a late timeout never replaces a newer status.
void EtcdMemberMonitor::poll_members() {
  for (std::size_t index = 0; index < members_.size(); ++index) {
    MemberStatus& member = members_[index];
    if (std::exchange(member.is_call_pending, true)) continue;
    connection_.call_status(index, scope_.bind_callback([&member](const auto& status) {
      member.is_call_pending = false;
      member.fault = describe_fault(status);
    }));
  }
}

}  // namespace ipsecgw
