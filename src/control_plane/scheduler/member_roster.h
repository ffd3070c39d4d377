#pragma once

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Stores the name of each node and front end that joins. A member's own record ends with its
// failure, so only this one shows that it is missing. A drained node is no longer expected.
class MemberRoster {
 public:
  // Must not be called from a listener of context.state.
  MemberRoster(ControllerContext& context, Lease lease);

 private:
  void schedule_write(Duration delay);
  void update_retired_frontends();
  void write_changes();

  ControllerContext& context_;
  Lease lease_;
  std::set<IncarnationId> retired_frontends_;  // The autoscaler is removing their machines.
  bool is_writing_ = false;
  std::vector<Subscription> subscriptions_;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
