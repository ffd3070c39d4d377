// Carries the news of a failed owner between a controller and the data plane, in both directions.
#pragma once

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Every controller runs one, with or without the store.
class FailureAnnouncer {
 public:
  // context must outlive this object.
  explicit FailureAnnouncer(ControllerContext& context);

  // Marks the owners failed that a front end has seen fail. Must not be called from a listener.
  void handle_subscription(const proto::SteeringSubscription& subscription);

 private:
  // Tells every node once. The shards repeat the acquire of a standby that has missed it.
  void announce_failures();

  ControllerContext& context_;
  proto::ControlMessage pending_message_;
  Timer timer_;
  Subscription subscription_;
};

}  // namespace ipsecgw
