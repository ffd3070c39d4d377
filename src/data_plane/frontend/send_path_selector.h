#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "shared/common/time.h"

namespace ipsecgw {

enum class SendPath : std::uint8_t { socket, xdp };

// Selects the cheaper path for the packets to one destination. A socket sends a whole GSO run for
// the price of a few AF_XDP frames in copy mode.
//
// The paths may use different queues of the interface, so a switch can reorder packets by more
// than a peer's replay window. It therefore waits for a gap in the traffic, or, if there is none,
// until the wrong path has cost forced_switch_cost frames more than the other.
class SendPathSelector {
 public:
  static constexpr std::int32_t socket_send_cost = 5;  // Each cost is in frames.
  static constexpr std::int32_t min_switch_cost = 8;
  static constexpr std::int32_t forced_switch_cost = 20'000;
  static constexpr Duration min_switch_gap = 2ms;

  // run_length packets are about to be sent, which a socket would send as one message. The runs
  // of one batch have the same current_time, and all get the same path.
  [[nodiscard]] SendPath select_path(std::size_t run_length, TimePoint current_time) {
    const std::int32_t xdp_excess_cost = static_cast<std::int32_t>(run_length) - socket_send_cost;
    excess_cost_ =
        std::max(0, excess_cost_ + (path_ == SendPath::xdp ? xdp_excess_cost : -xdp_excess_cost));
    const Duration gap = current_time - std::exchange(send_time_, current_time);
    if (gap > 0s &&
        excess_cost_ >= (gap >= min_switch_gap ? min_switch_cost : forced_switch_cost)) {
      path_ = path_ == SendPath::xdp ? SendPath::socket : SendPath::xdp;
      excess_cost_ = 0;
    }
    return path_;
  }

  // As select_path() for packets that only the socket can send. Later ones follow them there.
  void select_socket(TimePoint current_time) {
    *this = SendPathSelector();
    send_time_ = current_time;
  }

  [[nodiscard]] TimePoint get_last_send_time() const { return send_time_; }

 private:
  TimePoint send_time_;
  std::int32_t excess_cost_ = 0;
  SendPath path_ = SendPath::socket;
};

}  // namespace ipsecgw
