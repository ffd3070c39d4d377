// The witness that a controller hosts, for owners whose pool has nodes in only one other failure
// domain. See shared/ledger/witness_rule.h.
#pragma once

#include "control_plane/membership/tie_breaker_host.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// It takes from the controller's state what a node's witness takes from the scheduler's messages.
// It runs on context.loop, and reaches its host only through tasks.
class TieBreaker {
 public:
  // host receives at endpoint. No other thread may run its loop yet, and that loop must run no task
  // after the destruction of this object. context and host must outlive this object.
  TieBreaker(ControllerContext& context, const Endpoint& endpoint, TieBreakerHost& host,
             Duration failure_timeout);

 private:
  void apply_state();
  void seal_failed_owners();
  void send_status();

  ControllerContext& context_;
  TieBreakerHost& host_;
  WitnessReport report_;
  proto::TieBreakerStatus status_;
  Timer status_timer_;
  std::vector<Subscription> subscriptions_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
