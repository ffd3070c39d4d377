#pragma once

#include "control_plane/membership/node_records.h"
#include "control_plane/store/controller_context.h"
#include "shared/common/liveness_timings.h"

namespace ipsecgw {

// Makes the transport request a relayed path to each stored member that this controller does not
// hear. A member connects only to the controllers that its role file listed when it started.
class MemberContacts {
 public:
  // context must outlive this object.
  MemberContacts(ControllerContext& context, Duration failure_timeout) : timer_(context.loop) {
    timer_.start_periodic(LivenessTimings(failure_timeout).heartbeat_interval, [&context] {
      for (const auto& [incarnation, entry] : context.state.frontends.get_entries())
        context.transport.expect_member(incarnation);
      for (const auto& [owner, entry] : context.state.nodes.get_entries())
        context.transport.expect_member(get_incarnation(entry.record));
    });
  }

 private:
  Timer timer_;
};

}  // namespace ipsecgw
