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
  if (node_times_.contains(name) || context_.state.expected_nodes.find_entry(name) != nullptr) {
    node_times_[name] = context_.loop.get_time();
  }
}

void QuorumTracker::record_frontend_contact(const std::string& name) {
  record_member_contact(context_.state.expected_frontends, name, context_.loop.get_time(),
                        frontend_times_);
}

void QuorumTracker::update_quorum_times(TimePoint store_time) {
  if (controller_count_ <= 1) return;  // No other controller can continue a session.
  update_voter_sets();
  std::vector<TimePoint> controllers = list_controller_times();
  TimePoint all_controllers_time = advance_contact(
      all_controllers_, find_quorum_time(controllers, controller_count_), record_exchange_time);
  // Records that the others have stored arrive only from the store.
  if (context_.is_mirror_outdated()) all_controllers_time = TimePoint::min();

  std::vector<TimePoint> frontends = list_frontend_times();
  std::vector<TimePoint> nodes = list_node_times(voter_sets_.back());
  const TimePoint majority_time = std::max(find_quorum_time(controllers, controller_count_ / 2 + 1),
                                           find_quorum_time(nodes, nodes.size() / 2 + 1));
  const TimePoint commit_time =
      advance_contact(commit_members_, std::min(majority_time, find_quorum_time(frontends, 1)),
                      reconnection_timeout_);
  context_.commit_quorum_time = std::max(all_controllers_time, commit_time);

  const TimePoint member_time =
      std::max(find_node_recovery_time(find_quorum_time(controllers, (controller_count_ + 1) / 2)),
               find_quorum_time(frontends, frontends.size()));
  const TimePoint recovery_time =
      std::min(store_time, advance_contact(recovery_members_, member_time, reconnection_timeout_));
  context_.recovery_quorum_time = std::max(all_controllers_time, recovery_time);
}

void QuorumTracker::update_voter_sets() {
  const ClusterState& state = context_.state;
  std::erase_if(voter_sets_, [this](const VoterSet& voters) {
    return voters.end_time < context_.recovery_quorum_time && voters.end_time != TimePoint::max();
  });
  const auto& expected_nodes = state.expected_nodes.get_entries();
  if (!std::ranges::equal(voter_sets_.back().node_names, expected_nodes, {}, {},
                          [](const auto& entry) -> const std::string& { return entry.first; })) {
    voter_sets_.back().end_time = context_.loop.get_time();
    VoterSet& voters = voter_sets_.emplace_back();
    for (const auto& [name, entry] : expected_nodes) voters.node_names.push_back(name);
  }
  // A drained node may still run on the other side, unlike a forgotten one.
  const auto is_forgotten = [&](const std::string& name) {
    return state.expected_nodes.find_entry(name) == nullptr && !state.is_node_draining(name);
  };
  for (VoterSet& voters : voter_sets_) std::erase_if(voters.node_names, is_forgotten);
  absl::erase_if(node_times_, [&](const auto& entry) { return is_forgotten(entry.first); });
}

TimePoint QuorumTracker::find_node_recovery_time(TimePoint half_controllers_time) const {
  if (voter_sets_.back().node_names.empty()) return TimePoint::min();
  TimePoint time = TimePoint::max();
  for (const VoterSet& voters : voter_sets_) {
    if (voters.node_names.empty()) continue;  // No side has a majority of it.
    std::vector<TimePoint> nodes = list_node_times(voters);
    const TimePoint half_time =
        std::min(half_controllers_time, find_quorum_time(nodes, (nodes.size() + 1) / 2));
    time = std::min(time, std::max(half_time, find_quorum_time(nodes, nodes.size())));
  }
  return time;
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

std::vector<TimePoint> QuorumTracker::list_node_times(const VoterSet& voters) const {
  std::vector<TimePoint> times;
  times.reserve(voters.node_names.size());
  for (const std::string& name : voters.node_names) {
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
