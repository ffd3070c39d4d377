#include "control_plane/scheduler/scheduler_standby.h"

namespace ipsecgw {

void SchedulerStandby::set_standby(bool is_standby) {
  if (is_standby) {
    retention_timer_.cancel();
    if (!model_) model_ = std::make_shared<SchedulerModel>(context_, options_);
  } else if (model_ && !retention_timer_.is_pending()) {
    retention_timer_.start_once(model_retention, [this] { discard_model(std::move(model_)); });
  }
}

std::shared_ptr<SchedulerModel> SchedulerStandby::take_model() {
  set_standby(true);
  return std::move(model_);
}

void SchedulerStandby::discard_model(std::shared_ptr<SchedulerModel> model) {
  model->stop();
  discarded_models_.push_back(std::move(model));
  const auto unload_next_record = [this] {
    if (discarded_models_.empty()) return false;
    if (!discarded_models_.front()->unload_next_record()) discarded_models_.pop_front();
    return true;
  };
  discard_job_.start_phases({unload_next_record}, [] {});
}

}  // namespace ipsecgw
