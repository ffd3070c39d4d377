// The state of rate enforcement that a worker keeps for each tunnel.
#pragma once

#include <memory>

#include "data_plane/rate_control/fair_share.h"
#include "data_plane/rate_control/rate_meter.h"
#include "shared/capacity/capacity_model.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// One cache line.
struct DirectionMeters {
  RateMeter committed;
  RateMeter peak;
  TrafficCount offered;  // Within the peak rate and not known to be forged, forwarded or shed.
};

// The part that a packet touches only if it fails authentication or the worker is overloaded.
struct ClassMeters {
  RateMeter failure_budget;
  TrafficCount shed;                 // The part of DirectionMeters::offered that was not forwarded.
  bool has_drops = false;            // Under overload, since the flag was last cleared.
  bool is_path_uncongested = false;  // Under overload, that of the latest packet.
};

// Returns an upper bound on the ESP that carries inner_rate.
[[nodiscard]] TrafficRate get_esp_rate(const TrafficRate& inner_rate);

// It is not transferred in a move, so a tunnel starts on its new worker with full buckets.
struct TunnelMeters {
  // peak_bits_per_second is zero if the tunnel has no peak rate.
  void set_rates(const TrafficRate& committed_rate, double peak_bits_per_second);

  // Returns the rate of ESP of traffic_class that may fail authentication under overload.
  [[nodiscard]] TrafficRate get_failure_budget(proto::TrafficClass traffic_class) const;
  // Returns the packets that were forwarded in the direction of traffic_class.
  [[nodiscard]] TrafficCount get_forwarded_count(proto::TrafficClass traffic_class) const;

  [[nodiscard]] DirectionMeters& get_direction(proto::TrafficClass traffic_class) {
    return traffic_class == proto::TRAFFIC_CLASS_OUTBOUND ? outbound : inbound;
  }

  PacketCost cost;
  DirectionMeters inbound;
  DirectionMeters outbound;
  std::shared_ptr<TenantUsage> tenant;
  std::array<ClassMeters, proto::TrafficClass_ARRAYSIZE> classes;
  TrafficRate commitment;
  TunnelIndex index = 0;
};

}  // namespace ipsecgw
