#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Tracks which processes recently reported to this controller, so that status reports can tell a
// live member from the record of a dead one. No eviction or takeover depends on it.
class LivenessTracker {
 public:
  static constexpr Duration min_silence_timeout = 2s;

  LivenessTracker(ControllerContext& context, Duration failure_timeout);

  void record_message(const Member& sender);
  // sender counts as silent until its next message.
  void record_disconnection(const Member& sender) { senders_.erase(sender.incarnation); }
  void record_node_status(const Member& sender, const proto::NodeStatus& status);

  // The local controller is always live.
  [[nodiscard]] bool is_live(const IncarnationId& incarnation) const;
  [[nodiscard]] std::vector<Member> list_live_controllers() const;
  // Returns nullopt if the process is silent or has not stated its version.
  [[nodiscard]] std::optional<std::string> find_version(const IncarnationId& incarnation) const;
  // False if the node is silent.
  [[nodiscard]] bool has_unstored_traffic(const IncarnationId& node) const;

 private:
  struct Sender {
    Member member;
    TimePoint last_message_time;
    bool has_unstored_traffic = false;
  };

  EventLoop& loop_;
  Duration silence_timeout_;
  IncarnationId local_incarnation_;
  std::map<IncarnationId, Sender> senders_;
  Timer expiry_timer_;
};

}  // namespace ipsecgw
