#include "control_plane/scheduler/frontend_load_meter.h"

namespace ipsecgw {

FrontendLoadMeter::FrontendLoadMeter(ControllerContext& context)
    : context_(context),
      subscription_(context.state.frontends.add_listener(
          [this](const IncarnationId& frontend, const auto*... /*entries*/) {
            samples_.erase(frontend);
          })) {}

void FrontendLoadMeter::handle_status(const IncarnationId& frontend,
                                      const proto::FrontendStatus& status) {
  if (context_.state.frontends.find_entry(frontend) == nullptr) return;
  const TimePoint time = context_.loop.get_time();
  const TrafficCount count{status.steered_packet_count(), status.steered_byte_count()};
  Sample& sample = samples_.try_emplace(frontend, Sample{time, count}).first->second;
  sample.is_ready = !status.is_unready();
  const bool is_overtaken =
      count.packet_count < sample.count.packet_count || count.byte_count < sample.count.byte_count;
  if (time < sample.time + 1s || is_overtaken) return;
  sample = {time, count, (count - sample.count).get_rate(time - sample.time), sample.is_ready};
}

bool FrontendLoadMeter::is_ready(const IncarnationId& frontend) const {
  const auto sample = samples_.find(frontend);
  return sample != samples_.end() && sample->second.is_ready;
}

std::optional<TrafficRate> FrontendLoadMeter::find_rate(const IncarnationId& frontend) const {
  const auto sample = samples_.find(frontend);
  return sample == samples_.end() ? std::nullopt : sample->second.rate;
}

double compute_frontend_utilization(const proto::FrontendRecord& frontend,
                                    const TrafficRate& load) {
  return Rate::create_in_tier(/*tier=*/0, TwoWayRate{load})
      .get_utilization(CapacityModel::from_frontend(frontend));
}

}  // namespace ipsecgw
