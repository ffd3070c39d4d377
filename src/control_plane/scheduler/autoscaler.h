// Keeps the pool at the size that the scaling policy selects.
#pragma once

#include "control_plane/scheduler/frontend_autoscaler.h"
#include "control_plane/scheduler/node_lifecycle.h"

namespace ipsecgw {

class Autoscaler {
 public:
  // Ends the message of a refusal for which request_growth() has succeeded.
  static constexpr std::string_view growth_notice = "; the pool is growing, so retry later";

  Autoscaler(ControllerContext& context, ReservationTable& reservations, CommitQueue& commits,
             Provisioner& provisioner);

  // Starts the nodes that the pool lacks, or returns those that it can spare. The caller must then
  // plan their drain and call finish_scale_in(). The pool never shrinks while its load is unknown.
  [[nodiscard]] std::set<std::string> resize_pool(bool is_load_known);
  void finish_scale_in(const std::set<std::string>& names, bool is_drain_planned);

  // Asks for node_count nodes beyond the active ones, whatever the totals say: free capacity may be
  // too fragmented to use. Requests do not add up. Returns false if no further node can start.
  bool request_growth(std::size_t node_count);

  // Returns the growth of the load to expect within a minute, as far as the active nodes have room
  // for it. Rebalancing for that much fills new nodes before the load arrives.
  [[nodiscard]] double get_growth_factor() const { return growth_factor_; }

  [[nodiscard]] NodeLifecycle& get_lifecycle() { return lifecycle_; }
  [[nodiscard]] FrontendAutoscaler& get_frontends() { return frontends_; }

 private:
  EventLoop& loop_;
  const NodePool& pool_;
  const PoolOptions& options_;
  NodeLifecycle lifecycle_;
  ScalingHysteresis hysteresis_;
  LoadHistory history_;
  FrontendAutoscaler frontends_;
  GrowthRequest growth_request_;
  std::optional<std::size_t> scale_in_limit_;  // Set after a drain of more nodes was refused.
  double growth_factor_ = 1;
  bool has_history_ = false;
};

}  // namespace ipsecgw
