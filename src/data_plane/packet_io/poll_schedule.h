#pragma once

#include <algorithm>
#include <utility>

#include "data_plane/packet_io/packet_thread.h"

namespace ipsecgw {

// When a thread next polls the devices that cannot wake it.
class PollSchedule {
 public:
  explicit PollSchedule(Duration batch_interval) : batch_interval_(batch_interval) {}

  // Takes the result of the poll at poll_time, and returns the time until the next one.
  [[nodiscard]] Duration advance_schedule(PacketThread::InputState state, TimePoint poll_time) {
    using enum PacketThread::InputState;
    if (state == empty) {
      return std::exchange(retry_interval_,
                           std::min(2 * retry_interval_, PacketThread::max_poll_interval));
    }
    const Duration gap = poll_time - std::exchange(input_time_, poll_time);
    if (state != periodic) traffic_time_ = poll_time;
    if (poll_time - traffic_time_ < traffic_timeout) {
      retry_interval_ = std::min(2 * batch_interval_, PacketThread::max_poll_interval);
      return state == backlogged ? 0s : batch_interval_;
    }
    // The polls drift earlier until one finds nothing, so they stay just behind the input. Rarer
    // input than max_poll_interval is not followed.
    const Duration interval =
        std::clamp(gap * 15 / 16, batch_interval_, PacketThread::max_poll_interval);
    retry_interval_ = interval < PacketThread::max_poll_interval ? batch_interval_ : interval;
    return interval;
  }

 private:
  // For this long after other input, periodic input may be an answer that packets wait for.
  static constexpr Duration traffic_timeout = 5ms;

  const Duration batch_interval_;
  Duration retry_interval_ = PacketThread::max_poll_interval;  // After an empty poll.
  TimePoint input_time_;
  TimePoint traffic_time_;
};

}  // namespace ipsecgw
