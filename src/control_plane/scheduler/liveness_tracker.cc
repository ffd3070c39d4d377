#include "control_plane/scheduler/liveness_tracker.h"

#include "shared/common/liveness_timings.h"

namespace ipsecgw {

LivenessTracker::LivenessTracker(ControllerContext& context, Duration failure_timeout)
    : loop_(context.loop),
      silence_timeout_(
          std::max(min_silence_timeout, LivenessTimings(failure_timeout).node_control_timeout)),
      local_incarnation_(context.transport.get_local_member().incarnation),
      expiry_timer_(context.loop) {
  record_message(context.transport.get_local_member());
  expiry_timer_.start_periodic(silence_timeout_, [this] {
    std::erase_if(senders_, [this](const auto& entry) { return !is_live(entry.first); });
  });
}

void LivenessTracker::record_message(const Member& sender) {
  const auto [iterator, is_new] = senders_.try_emplace(sender.incarnation);
  if (is_new && sender.role == Role::controller) {
    // The leases of a restarted controller's previous process must not count as held.
    std::erase_if(senders_, [&](const auto& entry) {
      const Member& member = entry.second.member;
      return member.role == sender.role && member.name == sender.name &&
             entry.first != sender.incarnation && entry.first != local_incarnation_;
    });
  }
  // A relay of release 0.2.0 omits the version.
  if (is_new || iterator->second.member.version.empty()) iterator->second.member = sender;
  iterator->second.last_message_time = loop_.get_time();
}

bool LivenessTracker::is_live(const IncarnationId& incarnation) const {
  if (incarnation == local_incarnation_) return true;
  const auto iterator = senders_.find(incarnation);
  return iterator != senders_.end() &&
         loop_.get_time() - iterator->second.last_message_time < silence_timeout_;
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
