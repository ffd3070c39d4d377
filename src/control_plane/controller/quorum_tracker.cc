#include "control_plane/controller/quorum_tracker.h"

#include <algorithm>

#include "shared/common/liveness_timings.h"

namespace ipsecgw {
namespace {

// Returns the latest time since which member_count members were heard. Reorders contact_times.
TimePoint find_quorum_time(std::vector<TimePoint>& contact_times, std::size_t member_count) {
  if (member_count == 0 || member_count > contact_times.size()) return TimePoint::min();
  const auto position = contact_times.begin() + static_cast<std::ptrdiff_t>(member_count - 1);
  std::ranges::nth_element(contact_times, position, std::greater());
  return *position;
}

using MemberTimes = absl::flat_hash_map<std::string, TimePoint>;
using ExpectedMembers = Table<std::string, proto::ExpectedMemberRecord>;

void record_member_contact(const ExpectedMembers& members, const std::string& name, TimePoint time,
                           MemberTimes& times) {
  if (members.find_entry(name) == nullptr) return;
  times[name] = time;
  if (times.size() <= members.get_entries().size()) return;
  absl::erase_if(times,
                 [&](const auto& entry) { return members.find_entry(entry.first) == nullptr; });
}

TimePoint get_member_time(const MemberTimes& times, const std::string& name) {
  const auto position = times.find(name);
  return position != times.end() ? position->second : TimePoint::min();
}

}  // namespace

QuorumTracker::QuorumTracker(ControllerContext& context, Duration failure_timeout,
                             std::size_t controller_count)
    : context_(context),
      interruption_timeout_(LivenessTimings(failure_timeout).node_control_timeout),
      reconnection_timeout_(LivenessTimings(failure_timeout).reconnection_timeout),
      controller_count_(controller_count) {
  update_quorum_times(TimePoint::min());
}

void QuorumTracker::record_controller_contact(const IncarnationId& controller) {
  controller_times_[controller] = context_.loop.get_time();
  // The earliest is that of an incarnation which has ended.
  if (controller_times_.size() < controller_count_) return;
  controller_times_.erase(std::ranges::min_element(controller_times_, {},
                                                   [](const auto& entry) { return entry.second; }));
}

void QuorumTracker::record_node_contact(const std::string& name) {
  record_member_contact(context_.state.expected_nodes, name, context_.loop.get_time(), node_times_);
}

void QuorumTracker::record_frontend_contact(const std::string& name) {
  record_member_contact(context_.state.expected_frontends, name, context_.loop.get_time(),
                        frontend_times_);
}

void QuorumTracker::update_quorum_times(TimePoint store_time) {
  if (controller_count_ <= 1) return;  // No other controller can continue a session.
  std::vector<TimePoint> controllers = list_controller_times();
  TimePoint all_controllers_time = advance_contact(
      all_controllers_, find_quorum_time(controllers, controller_count_), record_exchange_time);
  // Records that the others have stored arrive only from the store.
  if (context_.is_mirror_outdated()) all_controllers_time = TimePoint::min();

  std::vector<TimePoint> frontends = list_frontend_times();
  std::vector<TimePoint> nodes = list_active_node_times();
  const TimePoint majority_time = std::max(find_quorum_time(controllers, controller_count_ / 2 + 1),
                                           find_quorum_time(nodes, nodes.size() / 2 + 1));
  const TimePoint commit_time =
      advance_contact(commit_members_, std::min(majority_time, find_quorum_time(frontends, 1)),
                      reconnection_timeout_);
  context_.commit_quorum_time = std::max(all_controllers_time, commit_time);

  nodes = list_voting_node_times();
  const TimePoint half_time = std::min(find_quorum_time(controllers, (controller_count_ + 1) / 2),
                                       find_quorum_time(nodes, (nodes.size() + 1) / 2));
  const TimePoint member_time = std::max({half_time, find_quorum_time(nodes, nodes.size()),
                                          find_quorum_time(frontends, frontends.size())});
  const TimePoint recovery_time =
      std::min(store_time, advance_contact(recovery_members_, member_time, reconnection_timeout_));
  context_.recovery_quorum_time = std::max(all_controllers_time, recovery_time);
  if (context_.recovery_quorum_time > context_.loop.get_time() - interruption_timeout_) {
    voter_revision_ = context_.state.get_revision();
  }
}

TimePoint QuorumTracker::advance_contact(Contact& contact, TimePoint time, Duration delay) const {
  const TimePoint current_time = context_.loop.get_time();
  if (time > contact.latest_time) {
    const TimePoint previous_time = std::exchange(contact.latest_time, time);
    if (previous_time != TimePoint::min() && time - previous_time > interruption_timeout_) {
      contact.delay_end_time = current_time + delay;
    }
  }
  return current_time < contact.delay_end_time ? TimePoint::min() : time;
}

std::vector<TimePoint> QuorumTracker::list_controller_times() const {
  std::vector<TimePoint> times{context_.loop.get_time()};
  for (const auto& [controller, time] : controller_times_) times.push_back(time);
  return times;
}

std::vector<TimePoint> QuorumTracker::list_active_node_times() const {
  std::vector<TimePoint> times;
  for (const auto& [owner, entry] : context_.state.nodes.get_entries()) {
    const std::string& name = entry.record.node().name();
    if (entry.record.state() == proto::OWNER_STATE_ACTIVE &&
        context_.state.expected_nodes.find_entry(name) != nullptr) {
      times.push_back(get_member_time(node_times_, name));
    }
  }
  return times;
}

std::vector<TimePoint> QuorumTracker::list_voting_node_times() const {
  std::vector<TimePoint> times;
  for (const auto& [name, entry] : context_.state.expected_nodes.get_entries()) {
    if (entry.create_revision <= voter_revision_)
      times.push_back(get_member_time(node_times_, name));
  }
  return times;
}

std::vector<TimePoint> QuorumTracker::list_frontend_times() const {
  std::vector<TimePoint> times;
  for (const auto& [name, entry] : context_.state.expected_frontends.get_entries()) {
    times.push_back(get_member_time(frontend_times_, name));
  }
  return times;
}

}  // namespace ipsecgw
