#pragma once

#include <absl/container/btree_set.h>

#include "data_plane/node/hosted_tunnel.h"

namespace ipsecgw {

// The epoch in the barrier of a switch. No acquire has it.
inline constexpr Epoch egress_switch_epoch = 0;

// When a tunnel's egress changes, its outbound packets wait for a barrier through the previous one.
// Otherwise they could overtake those that it still holds.
class EgressSwitches {
 public:
  // output must outlive this object.
  explicit EgressSwitches(PacketOutput& output) : output_(output) {}

  // Starts the switch if one is due.
  [[nodiscard]] bool is_switching(HostedTunnel& tunnel) {
    const std::optional<Egress> previous = tunnel.egress.take_previous_egress();
    if (previous && output_.write_barrier(*previous, {tunnel.index, egress_switch_epoch}))
        [[unlikely]] {
      indexes_.insert(tunnel.index);
    }
    return !indexes_.empty() && indexes_.contains(tunnel.index);
  }

  // Returns false if the tunnel is not switching.
  bool finish_switch(TunnelIndex index) {
    if (indexes_.erase(index) == 0) return false;
    deadline_ = TimePoint::max();  // The timeout restarts for the others.
    return true;
  }

  // Finishes and returns the switches whose barriers are overdue. Call it in each iteration.
  [[nodiscard]] absl::btree_set<TunnelIndex> take_expired_switches(TimePoint current_time) {
    if (!indexes_.empty()) deadline_ = std::min(deadline_, current_time + timeout);
    if (current_time < deadline_) return {};
    deadline_ = TimePoint::max();
    return std::exchange(indexes_, {});
  }
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

 private:
  static constexpr Duration timeout = 100ms;

  PacketOutput& output_;
  absl::btree_set<TunnelIndex> indexes_;
  TimePoint deadline_ = TimePoint::max();
};

}  // namespace ipsecgw
