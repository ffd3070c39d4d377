#include "control_plane/scheduler/usage_clock.h"

#include <algorithm>

namespace ipsecgw {

void UsageClock::handle_reading(const IncarnationId& node, const proto::ClockReading& reading) {
  const TimePoint current_time = context_.loop.get_time();
  const WallTime system_time(reading.system_unix_milliseconds() * 1ms);
  if (readings_
          .insert_or_assign(node,
                            Reading{current_time, system_time - current_time.time_since_epoch()})
          .second) {
    median_expiry_time_ = TimePoint::min();
  }
  const WallTime median_time = compute_time();
  if (reading.has_usage_unix_milliseconds() &&
      (current_time < start_time_ + reading_lifetime ||
       std::chrono::abs(WallTime(reading.usage_unix_milliseconds() * 1ms) - median_time) <=
           tolerance)) {
    return;
  }
  // The node's own clock has no error from the delay of the message.
  const WallTime time =
      std::chrono::abs(system_time - median_time) <= tolerance / 2 ? system_time : median_time;
  proto::ControlMessage message;
  message.mutable_traffic_request()->set_clock_epoch_unix_milliseconds(
      time.time_since_epoch() / 1ms - reading.monotonic_milliseconds());
  context_.transport.send_message(node, std::move(message));
}

WallTime UsageClock::compute_time() {
  constexpr Duration median_lifetime = 500ms;
  const TimePoint current_time = context_.loop.get_time();
  if (current_time >= median_expiry_time_) {
    std::erase_if(readings_, [&](const auto& entry) {
      return current_time - entry.second.receive_time > reading_lifetime;
    });
    const WallTime local_epoch = context_.loop.get_wall_time() - current_time.time_since_epoch();
    std::vector<WallTime> epochs{local_epoch};
    for (const auto& [node, reading] : readings_) epochs.push_back(reading.epoch);
    std::ranges::sort(epochs);
    // Of two middle values, the one nearer to this controller's clock wins.
    median_epoch_ =
        std::clamp(local_epoch, epochs[(epochs.size() - 1) / 2], epochs[epochs.size() / 2]);
    median_expiry_time_ = current_time + median_lifetime;
  }
  return median_epoch_ + current_time.time_since_epoch();
}

}  // namespace ipsecgw
