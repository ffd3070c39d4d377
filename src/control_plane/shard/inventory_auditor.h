#pragma once

#include <map>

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

  // context must outlive this object.
  explicit InventoryAuditor(ControllerContext& context);

  void handle_node_status(const IncarnationId& node, const proto::NodeStatus& status);
  // Makes each node that differs repeat its inventory, of which a new shard has seen nothing.
  void repeat_requests();

 private:
  struct Audit {
    std::uint64_t difference = 0;
    Duration interval = min_request_interval;
    TimePoint request_time;
  };

  ControllerContext& context_;
  std::map<OwnerId, std::uint64_t> expected_digests_;  // Without zeros.
  std::map<OwnerId, Audit> audits_;                    // Of the active owners that have reported.
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
