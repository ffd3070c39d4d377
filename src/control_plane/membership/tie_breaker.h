// The witness that a controller hosts, for owners whose pool has nodes in only one other failure
// domain. See shared/ledger/witness_rule.h.
#pragma once

#include "control_plane/store/controller_context.h"
#include "shared/ledger/witness_host.h"

namespace ipsecgw {

// It takes from the controller's state what a node's witness takes from the scheduler's messages.
class TieBreaker {
 public:
  // output sends from endpoint. It and context must outlive this object.
  TieBreaker(ControllerContext& context, const Endpoint& endpoint, DatagramOutput& output,
             Duration failure_timeout);

  void handle_datagrams(std::span<const ReceivedDatagram> datagrams);

 private:
  void apply_state();
  void run_iteration();
  void send_status();

  ControllerContext& context_;
  DropCounters drops_;
  WitnessHost host_;
  WitnessReport report_;
  proto::TieBreakerStatus status_;
  Timer iteration_timer_;
  Timer status_timer_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
