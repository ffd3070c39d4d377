#include "control_plane/scheduler/liveness_tracker.h"

#include "shared/common/liveness_timings.h"

namespace ipsecgw {
namespace {

// Returns for how long the local controller has been stalled, which is no sender's silence. Its own
// entry in senders has the time at which it last ran.
template <typename Senders>
Duration measure_stall(const Senders& senders, const IncarnationId& local_incarnation,
                       TimePoint current_time, Duration silence_timeout) {
  const auto local = senders.find(local_incarnation);
  if (local == senders.end()) return {};
  return std::max(Duration::zero(), current_time - local->second.last_message_time -
                                        LivenessTimings(silence_timeout).max_clock_step);
}

}  // namespace

LivenessTracker::LivenessTracker(ControllerContext& context, Duration failure_timeout)
    : loop_(context.loop),
      silence_timeout_(
          std::max(min_silence_timeout, LivenessTimings(failure_timeout).node_control_timeout)),
      local_incarnation_(context.transport.get_local_member().incarnation),
      expiry_timer_(context.loop) {
  const Member local_member = context.transport.get_local_member();
  record_message(local_member);
  const Duration interval = LivenessTimings(silence_timeout_).heartbeat_interval;
  expiry_timer_.start_periodic(interval, [this, local_member] {
    record_message(local_member);
    std::erase_if(senders_, [this](const auto& entry) { return !is_live(entry.first); });
  });
}

void LivenessTracker::record_message(const Member& sender) {
  const TimePoint current_time = loop_.get_time();
  const Duration stall =
      measure_stall(senders_, local_incarnation_, current_time, silence_timeout_);
  if (stall > Duration::zero()) {
    for (auto& entry : senders_) entry.second.last_message_time += stall;
    senders_.at(local_incarnation_).last_message_time = current_time;
  }
  const auto [iterator, is_new] = senders_.try_emplace(sender.incarnation);
  if (is_new && sender.role == Role::controller) {
    // The leases of a restarted controller's previous process must not count as held.
    std::erase_if(senders_, [&](const auto& entry) {
      const Member& member = entry.second.member;
      return member.role == sender.role && member.name == sender.name &&
             entry.first != sender.incarnation && entry.first != local_incarnation_;
    });
  }
  if (is_new) iterator->second.member = sender;
  iterator->second.last_message_time = current_time;
}

void LivenessTracker::record_node_status(const Member& sender, const proto::NodeStatus& status) {
  record_message(sender);
  senders_.at(sender.incarnation).has_unstored_traffic = status.has_unstored_traffic();
}

bool LivenessTracker::has_unstored_traffic(const IncarnationId& node) const {
  const auto iterator = senders_.find(node);
  return iterator != senders_.end() && iterator->second.has_unstored_traffic && is_live(node);
}

bool LivenessTracker::is_live(const IncarnationId& incarnation) const {
  if (incarnation == local_incarnation_) return true;
  const auto iterator = senders_.find(incarnation);
  if (iterator == senders_.end()) return false;
  const TimePoint current_time = loop_.get_time();
  const Duration stall =
      measure_stall(senders_, local_incarnation_, current_time, silence_timeout_);
  return current_time - stall - iterator->second.last_message_time < silence_timeout_;
}

std::vector<Member> LivenessTracker::list_live_controllers() const {
  std::vector<Member> controllers;
  for (const auto& [incarnation, sender] : senders_) {
    if (sender.member.role == Role::controller && is_live(incarnation)) {
      controllers.push_back(sender.member);
    }
  }
  return controllers;
}

std::optional<std::string> LivenessTracker::find_version(const IncarnationId& incarnation) const {
  const auto iterator = senders_.find(incarnation);
  if (iterator == senders_.end() || iterator->second.member.version.empty()) return std::nullopt;
  return iterator->second.member.version;
}

}  // namespace ipsecgw
