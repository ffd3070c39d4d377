// The rate limits that overloaded workers have asked a front end to apply.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "data_plane/steering/packet_steering.h"
#include "proto/capacity.pb.h"

namespace ipsecgw {

// The state is soft: a limit expires unless it is repeated, and holds only for packets to the
// worker that sent it, so it never follows a tunnel to its next worker. Without overload there is
// none.
class SoftPolicers {
 public:
  // table must outlive this object.
  explicit SoftPolicers(const SteeringTable& table) : table_(table) {}

  // Takes the limits that a probe request carries. Ignores one whose class or address is invalid,
  // or whose tunnel is steered to another worker.
  [[nodiscard]] Expected<void, DropReason> apply_feedback(const ReceivedRecord& probe);

  // Charges the packet if it may go to its worker.
  [[nodiscard]] SteeringVerdict admit_packet(const SteeringPacket& packet) {
    return tunnels_.empty() ? verdict_accepted : apply_limit(packet);
  }

  // Sets the time of the other methods, and frees expired limits.
  void advance_time(TimePoint current_time);

 private:
  struct TunnelPolicers {
    TunnelLimits limits{};
    std::array<MeterState, steering_class_count> meters{};
  };

  void set_limit(LinkMemberId worker, const proto::RateLimit& limit);
  SteeringVerdict apply_limit(const SteeringPacket& packet);

  const SteeringTable& table_;
  absl::flat_hash_map<TunnelIndex, TunnelPolicers> tunnels_;
  TimePoint time_;
  TimePoint next_sweep_time_;
};

}  // namespace ipsecgw
