#pragma once

#include <list>

#include "control_plane/scheduler/scheduler_model.h"

namespace ipsecgw {

// Supplies the model of each scheduler that this controller runs. While the controller is the next
// holder of the lease, it keeps one loaded. See journal/warm-standby.md.
class SchedulerStandby {
 public:
  // Loading is costly, so the model outlasts a brief change of the controllers.
  static constexpr Duration model_retention = 1min;

  // context must outlive this object.
  SchedulerStandby(ControllerContext& context, const PoolOptions& options)
      : context_(context), options_(options) {}

  // Neither may be called from a listener of context.state.
  void set_standby(bool is_standby);
  [[nodiscard]] std::shared_ptr<SchedulerModel> take_model();
  // Frees a model in many short tasks. Nothing may use it any more.
  void discard_model(std::shared_ptr<SchedulerModel> model);

  [[nodiscard]] bool is_warm() const { return model_ && model_->has_caught_up(); }

 private:
  ControllerContext& context_;
  PoolOptions options_;
  std::shared_ptr<SchedulerModel> model_;
  Timer retention_timer_{context_.loop};
  std::list<std::shared_ptr<SchedulerModel>> discarded_models_;
  IncrementalJob discard_job_{context_.loop};
};

}  // namespace ipsecgw
