// Keeps the pool at the size that the scaling policy selects.
#pragma once

#include "control_plane/placement/scaling_policy.h"
#include "control_plane/scheduler/node_lifecycle.h"

namespace ipsecgw {

class Autoscaler {
 public:
  Autoscaler(ControllerContext& context, ReservationTable& reservations, CommitQueue& commits,
             Provisioner& provisioner);

  // Starts the nodes that the pool lacks, or returns those that it can spare. The caller must then
  // plan their drain and call finish_scale_in(). The pool never shrinks while its load is unknown.
  [[nodiscard]] std::set<std::string> resize_pool(bool is_load_known);
  void finish_scale_in(const std::set<std::string>& names, bool is_drain_planned);

  // Asks for node_count nodes beyond the active ones, whatever the totals say: free capacity may be
  // too fragmented to use. Requests do not add up. Returns false if no further node can start.
  bool request_growth(std::size_t node_count);

  [[nodiscard]] NodeLifecycle& get_lifecycle() { return lifecycle_; }

 private:
  EventLoop& loop_;
  const NodePool& pool_;
  const PoolOptions& options_;
  NodeLifecycle lifecycle_;
  ScalingHysteresis hysteresis_;
  std::size_t requested_node_count_ = 0;
  TimePoint request_end_time_;
  std::optional<std::size_t> scale_in_limit_;  // Set after a drain of more nodes was refused.
  bool has_history_ = false;
};

}  // namespace ipsecgw
