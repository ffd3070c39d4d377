// The impairments of the network between a peer and the gateway.
#pragma once

#include "peer/sampling.h"

namespace ipsecgw::peer {

// Each applies to IKE and ESP, in each direction.
struct WanConditions {
  Duration delay{};
  Duration jitter{};  // Up to this much further delay. It keeps the order, as a queue does.
  double loss_ratio = 0;
  Duration loss_duration{};     // After each such loss, every datagram is lost for this long.
  double reordering_ratio = 0;  // These datagrams are held for reordering_delay while others pass.
  Duration reordering_delay = 5ms;
  double duplication_ratio = 0;
  Duration duplication_delay{};  // By which a copy on its way to the gateway follows the original.

  [[nodiscard]] Duration get_max_delay() const { return delay + jitter + reordering_delay; }
};

// What the WAN does to one datagram.
struct WanOutcome {
  Duration delay{};
  bool is_lost = false;
  bool is_reordered = false;
  bool is_duplicated = false;
};

// One direction of one peer's WAN.
class WanModel {
 public:
  WanOutcome sample_outcome(const WanConditions& conditions, TimePoint entry_time,
                            RandomEngine& engine) {
    last_exit_time_ = std::max(last_exit_time_, entry_time + conditions.delay +
                                                    sample_duration(engine, conditions.jitter));
    const bool is_reordered = sample_fraction(engine) < conditions.reordering_ratio;
    const bool starts_loss = sample_fraction(engine) < conditions.loss_ratio;
    const bool is_in_burst = entry_time < loss_end_time_;
    if (starts_loss && !is_in_burst && conditions.loss_duration > 0s) {
      loss_end_time_ = entry_time + conditions.loss_duration;
    }
    return {
        .delay = last_exit_time_ - entry_time + (is_reordered ? conditions.reordering_delay : 0s),
        .is_lost = starts_loss || is_in_burst,
        .is_reordered = is_reordered,
        .is_duplicated = sample_fraction(engine) < conditions.duplication_ratio};
  }

 private:
  TimePoint last_exit_time_ = TimePoint::min();
  TimePoint loss_end_time_ = TimePoint::min();
};

}  // namespace ipsecgw::peer
