#pragma once

#include <map>
#include <optional>
#include <set>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Finds the nodes that run other tenures than the mirror's placements name, and asks them for their
// inventories. That is how a shard learns what a failed or cut-off controller has done. While the
// two agree, it costs one comparison for each status of a node.
class InventoryAuditor {
 public:
  // A difference must stay the same for this long. Those of moves and failovers end sooner.
  static constexpr Duration min_request_interval = 1s;
  static constexpr Duration max_request_interval = 1min;
  // For the nodes to connect to a new controller. A dead one is evicted meanwhile.
  static constexpr Duration first_audit_timeout = 3s;

  // context must outlive this object.
  InventoryAuditor(ControllerContext& context, Duration failure_timeout);

  void handle_node_status(const IncarnationId& node, const proto::NodeStatus& status);
  // Makes each node that differs repeat its inventory, of which a new shard has seen nothing.
  void repeat_requests();
  void handle_inventory(const OwnerId& owner);

  // A controller that starts may have loaded placements from before a store outage.
  void start_first_audit() {
    first_audit_deadline_ = context_.loop.get_time() + first_audit_timeout;
  }
  // Returns false during the first audit. Without the store, also for first_audit_timeout after a
  // status or a failure has arrived while most owners were unreachable, as when a partition ends.
  [[nodiscard]] bool poll_failover_permission();

 private:
  struct Audit {
    std::uint64_t difference = 0;
    Duration interval = min_request_interval;
    TimePoint request_time;
  };

  // Returns false from start_first_audit() until every active owner's tenures are known, or the
  // timeout.
  [[nodiscard]] bool poll_first_audit();
  void delay_failovers_if_partitioned();

  ControllerContext& context_;
  Duration status_timeout_;
  std::map<OwnerId, std::uint64_t> expected_digests_;  // Without zeros.
  std::map<OwnerId, Audit> audits_;                    // Of the active owners that have reported.
  std::map<OwnerId, TimePoint> status_times_;          // Of the same owners.
  TimePoint failover_start_time_ = TimePoint::min();
  std::optional<TimePoint> first_audit_deadline_;
  std::set<OwnerId> audited_owners_;  // During the first audit.
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
