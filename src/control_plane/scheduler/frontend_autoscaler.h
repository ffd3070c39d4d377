// Starts and stops the front ends that have machines of their own, by the rule that sizes the pool.
#pragma once

#include "control_plane/placement/scaling_policy.h"
#include "control_plane/scheduler/frontend_load_meter.h"
#include "control_plane/scheduler/load_history.h"
#include "control_plane/scheduler/machine_lifecycle.h"

namespace ipsecgw {

// A front end needs no drain, because it hands its traffic to the others when it is told to stop.
class FrontendAutoscaler final : public MachineLifecycle {
 public:
  FrontendAutoscaler(ControllerContext& context, const NodePool& pool, LoadHistory& history,
                     CommitQueue& commits, Provisioner& provisioner);

  void handle_status(const proto::FrontendStatus& status);
  // The group never shrinks while its load is unknown.
  void resize_group();
  // Asks for one more front end. Returns false if all of them run.
  bool request_growth();

 private:
  [[nodiscard]] bool is_member(const std::string& name) const override;
  [[nodiscard]] bool finish_stop(const std::string& name) override;

  // Returns the scaled group without the front ends that are about to stop.
  [[nodiscard]] FrontendGroup get_remaining_group() const;
  // In multiples of a front end's capacity. Returns nullopt until every member has reported.
  [[nodiscard]] std::optional<double> measure_load() const;
  [[nodiscard]] std::size_t count_running_frontends() const;

  EventLoop& loop_;
  const NodePool& pool_;
  const PoolOptions& options_ = pool_.get_options();
  LoadHistory& history_;
  CommitQueue& commits_;
  const std::vector<std::string> names_;
  FrontendLoadMeter meter_;
  ScalingHysteresis hysteresis_{options_.scale_in_delay};
  GrowthRequest growth_request_;
  Subscription frontend_subscription_;
};

}  // namespace ipsecgw
