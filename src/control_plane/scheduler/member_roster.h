#pragma once

#include <map>
#include <set>
#include <string>

#include "control_plane/store/commit_queue.h"

namespace ipsecgw {

// Returns the change that marks the draining nodes among names as awaited. It must be stored before
// their undrain, so that the cluster is never ready while one that did not restart is missing.
[[nodiscard]] Change plan_awaited_nodes(const ClusterState& state,
                                        const std::set<std::string>& names);

// Stores the name of each node and front end that joins. A member's own record ends with its
// failure, so only this one shows that it is missing. A drained node is no longer expected.
class MemberRoster {
 public:
  // An awaited node must stay active this long. Its record outlives a stopped process for less.
  static constexpr Duration min_active_time = 10s;

  // Must not be called from a listener of context.state.
  MemberRoster(ControllerContext& context, Lease lease);

 private:
  void schedule_write(Duration delay);
  void update_retired_frontends();
  void confirm_awaited_nodes();
  void write_changes();

  ControllerContext& context_;
  Lease lease_;
  std::set<IncarnationId> retired_frontends_;  // The autoscaler is removing their machines.
  std::map<OwnerId, TimePoint> awaited_active_times_;
  bool is_writing_ = false;
  std::vector<Subscription> subscriptions_;
  Timer timer_;
  Timer confirmation_timer_{context_.loop};
  CallbackScope scope_;
};

}  // namespace ipsecgw
