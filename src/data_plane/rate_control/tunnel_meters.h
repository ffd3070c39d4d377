// The state of rate enforcement that a worker keeps for each tunnel.
#pragma once

#include <array>

#include "data_plane/rate_control/tenant_table.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// All that a packet within its tunnel's commitment touches.
struct DirectionMeters {
  // Such a packet passes every peak rate and any overload.
  [[nodiscard]] bool is_committed(TimePoint arrival_time, bool is_expedited) const {
    return committed.has_credit(arrival_time, is_expedited);
  }
  void charge_committed_packet(TimePoint arrival_time, std::size_t size) {
    committed.charge_packet(arrival_time, size);
    peak.charge_tokens(arrival_time, size);
    offered.add_packet(size);
  }

  RateMeter committed;
  TokenBucket peak;      // The tunnel's own, in bytes.
  TrafficCount offered;  // Within the peak rates and not known to be forged, forwarded or shed.
};
static_assert(sizeof(DirectionMeters) == 56);

// The part that a packet touches only if it fails authentication or the worker is overloaded.
struct ClassMeters {
  RateMeter failure_budget;
  TrafficCount shed;                 // The part of DirectionMeters::offered that was not forwarded.
  bool has_drops = false;            // Under overload, since the flag was last cleared.
  bool is_path_uncongested = false;  // Under overload, that of the latest packet.
};

// One direction's traffic above the commitment since the last demand report.
struct ExcessCount {
  TrafficCount offered;                 // A part of DirectionMeters::offered.
  std::uint64_t capped_byte_count = 0;  // Above the tenant's fair rate, and no part of offered.
  bool is_shed = false;
};

// What a packet above the commitment also touches if its tenant has a share.
struct ExcessMeters {
  // Returns the bucket of the tenant's present fair rate. So a new rate needs no pass over tunnels.
  [[nodiscard]] TokenBucket& update_fair_bucket(const ShareMeters& share) {
    if (fair_bytes_per_second != share.fair_bytes_per_second) [[unlikely]] {
      fair_bytes_per_second = share.fair_bytes_per_second;
      fair_bucket.set_rate(fair_bytes_per_second, share.fair_rate_change_time);
    }
    return fair_bucket;
  }

  TokenBucket fair_bucket;
  float fair_bytes_per_second = 0;
  ExcessCount count;
  TrafficCount reported_total;  // DirectionMeters::offered at the last demand report.
};

// One direction's traffic between two demand reports.
struct TrafficSample {
  TrafficCount total;
  ExcessCount excess;
};

// Returns an upper bound on the ESP that carries inner_rate.
[[nodiscard]] TrafficRate get_esp_rate(const TrafficRate& inner_rate);

// A tunnel starts on each worker with full buckets.
struct TunnelMeters {
  // peak_bits_per_second is zero if the tunnel has no peak rate.
  void set_rates(const TwoWayRate& committed_rate, double peak_bits_per_second,
                 TimePoint current_time);
  void set_tenant(std::shared_ptr<TenantMeters> new_tenant);

  // Returns the inbound and the outbound traffic since the last call, and adds its committed part
  // to the tenant's counts. Both are empty unless the tenant has had a share for all that time.
  // The committed part also counts if the tunnel arrived just before that share.
  std::array<TrafficSample, 2> take_samples();

  // Returns the rate of ESP of traffic_class that may fail authentication under overload.
  [[nodiscard]] TrafficRate get_failure_budget(proto::TrafficClass traffic_class) const;
  // Returns the packets that were forwarded in the direction of traffic_class.
  [[nodiscard]] TrafficCount get_forwarded_count(proto::TrafficClass traffic_class) const;

  [[nodiscard]] DirectionMeters& get_direction(proto::TrafficClass traffic_class) {
    return traffic_class == proto::TRAFFIC_CLASS_OUTBOUND ? outbound : inbound;
  }
  [[nodiscard]] ExcessMeters& get_excess(proto::TrafficClass traffic_class) {
    return traffic_class == proto::TRAFFIC_CLASS_OUTBOUND ? outbound_excess : inbound_excess;
  }

  PacketCost cost;
  DirectionMeters inbound;
  DirectionMeters outbound;
  std::shared_ptr<TenantMeters> tenant;
  std::array<ClassMeters, proto::TrafficClass_ARRAYSIZE> classes;
  ExcessMeters inbound_excess;
  ExcessMeters outbound_excess;
  TwoWayRate commitment;
  TwoWayRate reported_rate;  // The total of the last demand report.
  TimePoint rate_change_time;
  TimePoint start_time = TimePoint::max();  // Of the first set_rates().
  TunnelIndex index = 0;
  std::uint32_t reported_generation = 0;  // TenantMeters::share_generation at the last report.
};

}  // namespace ipsecgw
