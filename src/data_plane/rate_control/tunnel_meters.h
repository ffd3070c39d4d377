// The state of rate enforcement that a worker keeps for each tunnel.
#pragma once

#include "data_plane/rate_control/tenant_table.h"
#include "proto/release.pb.h"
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

// One direction's traffic above the commitment since the last demand report. It is counted only if
// the tenant has a share.
struct ExcessCount {
  TrafficCount offered;  // A part of DirectionMeters::offered.
  TrafficCount capped;   // Above the tenant's peak rate, and no part of offered.
  bool is_shed = false;
  std::optional<TrafficCount> reported_total;  // DirectionMeters::offered at that report.
};

// Returns an upper bound on the ESP that carries inner_rate.
[[nodiscard]] TrafficRate get_esp_rate(const TrafficRate& inner_rate);

// A tunnel starts on a new worker with full buckets, except for what import_share() sets.
struct TunnelMeters {
  // peak_bits_per_second is zero if the tunnel has no peak rate.
  void set_rates(const TwoWayRate& committed_rate, double peak_bits_per_second,
                 TimePoint current_time);

  // For a move. Full buckets would hide the excess from the scheduler, which would then take the
  // share away just before it is needed. They would also add a burst to each peak rate. The result
  // is nullopt if the tunnel has no excess, and full buckets for its own peak rate.
  [[nodiscard]] std::optional<proto::ReleasedShare> export_share(TimePoint current_time) const;
  // The export was no earlier than min_export_time, from which the buckets therefore refill.
  void import_share(const proto::ReleasedShare& share, TimePoint min_export_time,
                    TimePoint current_time);

  // Returns the rate of ESP of traffic_class that may fail authentication under overload.
  [[nodiscard]] TrafficRate get_failure_budget(proto::TrafficClass traffic_class) const;
  // Returns the packets that were forwarded in the direction of traffic_class.
  [[nodiscard]] TrafficCount get_forwarded_count(proto::TrafficClass traffic_class) const;

  [[nodiscard]] DirectionMeters& get_direction(proto::TrafficClass traffic_class) {
    return traffic_class == proto::TRAFFIC_CLASS_OUTBOUND ? outbound : inbound;
  }
  [[nodiscard]] ExcessCount& get_excess(proto::TrafficClass traffic_class) {
    return traffic_class == proto::TRAFFIC_CLASS_OUTBOUND ? outbound_excess : inbound_excess;
  }

  PacketCost cost;
  DirectionMeters inbound;
  DirectionMeters outbound;
  std::shared_ptr<TenantMeters> tenant;
  std::array<ClassMeters, proto::TrafficClass_ARRAYSIZE> classes;
  ExcessCount inbound_excess;
  ExcessCount outbound_excess;
  TwoWayRate commitment;
  TwoWayRate reported_excess;  // At the last demand report, without what was capped.
  TimePoint rate_change_time;
  TunnelIndex index = 0;
  std::uint32_t reported_generation = 0;  // TenantMeters::share_generation at the last report.
};

}  // namespace ipsecgw
