#pragma once

#include "control_plane/membership/link_fault_locator.h"
#include "proto/edge.pb.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// Tells each front end whom to probe over its outside links, and whether one of those has failed.
// It withdraws machines only while their group has another one that is ready.
class EdgeMonitor {
 public:
  EdgeMonitor(EventLoop& loop, Duration failure_timeout);

  // Returns nullopt until this object has run long enough to repeat its predecessor's verdicts.
  [[nodiscard]] std::optional<proto::EdgeDirective> handle_report(const proto::EdgeReport& report);

 private:
  using MachineId = LinkFaultLocator::MachineId;

  struct Frontend {
    proto::EdgeReport report;
    Duration report_time;  // On liveness_.
  };
  struct Side {
    LinkFaultLocator locator;
    std::map<MachineId, proto::EdgeProbeTarget> targets;
  };
  struct Group {
    std::map<std::uint64_t, Frontend> frontends;  // By token.
    std::vector<Side> sides;
    std::set<MachineId> withdrawn_machines;
  };

  static void update_machines(Group& group, int side_index);
  void evaluate_group(Group& group);

  EventLoop& loop_;
  LivenessMonitor liveness_;
  std::map<std::string, Group> groups_;
  Timer timer_;
};

}  // namespace ipsecgw
