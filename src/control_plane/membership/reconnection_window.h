#pragma once

#include "control_plane/membership/member_reports.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// The front ends of a group that has lost control RPC reconnect seconds apart. This keeps the
// slower ones as members meanwhile, but only while their steering tables are current, because a
// move or failover waits for every member.
class ReconnectionWindow {
 public:
  // state and reports must outlive this object.
  ReconnectionWindow(const ClusterState& state, const MemberReports& reports);

  // Call it while frontend is silent, like all others of its group.
  void extend_window(const IncarnationId& frontend);
  [[nodiscard]] bool is_open(const IncarnationId& frontend) const;

 private:
  // Times are those of reports_.liveness.
  struct Window {
    Duration last_status_time{};
    Duration start_time{};
  };

  [[nodiscard]] Duration get_last_status_time(const IncarnationId& frontend) const;

  const MemberReports& reports_;
  std::map<IncarnationId, Window> windows_;
  Duration steering_change_time_{};  // A new scheduler assumes that there just was one.
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
