#pragma once

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// The time by which SAs age, which is the same on every controller. It starts from the system clock
// of the cluster's first controller and then only follows monotonic clocks, so neither a step of a
// system clock nor a difference between two makes an SA due. See journal/lifetime-clock.md.
//
// The holder of the scheduler lease is the reference. A new controller takes the time of any that
// is synchronized, and is synchronized by itself only if it is the reference and gets no answer.
class LifetimeClock {
 public:
  static constexpr Duration initial_query_interval = 100ms;
  static constexpr Duration query_interval = 5s;
  static constexpr int max_unanswered_query_count = 20;
  // An answer that took longer is ignored.
  static constexpr Duration max_round_trip_time = 1s;

  explicit LifetimeClock(ControllerContext& context);

  [[nodiscard]] WallTime get_time() const;
  void handle_message(const IncarnationId& sender, const proto::LifetimeClockMessage& message);

 private:
  [[nodiscard]] bool is_reference(const IncarnationId& controller) const;
  void send_query();

  ControllerContext& context_;
  WallTime monotonic_epoch_;  // The time at which the event loop's clock was zero.
  bool is_synchronized_ = false;
  int unanswered_query_count_ = 0;
  Timer timer_{context_.loop};
};

}  // namespace ipsecgw
