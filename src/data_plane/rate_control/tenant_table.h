// The state of rate enforcement that a tenant's tunnels share on one worker.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "data_plane/rate_control/fair_share.h"
#include "data_plane/rate_control/rate_meter.h"
#include "shared/capacity/two_way_rate.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// One direction of a proto::TenantShare.
struct ShareMeters {
  RateMeter committed;              // Counts only packets above their tunnel's own commitment.
  float fair_bytes_per_second = 0;  // Zero is unlimited.
  TimePoint fair_rate_change_time;
  // Both since the last demand report.
  std::uint64_t committed_byte_count = 0;  // Within the tunnels' own commitments.
  std::uint64_t forwarded_excess_byte_count = 0;
};

// Every packet reads the members up to has_share, which are therefore in one cache line.
struct alignas(64) TenantMeters {
  [[nodiscard]] ShareMeters& get_share(proto::TrafficClass traffic_class) {
    return traffic_class == proto::TRAFFIC_CLASS_OUTBOUND ? outbound : inbound;
  }
  [[nodiscard]] bool has_peak_rate() const { return inbound.fair_bytes_per_second != 0; }

  TenantUsage usage;
  bool has_share = false;
  bool has_shared_commitment = false;
  std::uint32_t share_generation = 0;  // Rises whenever has_share becomes true.
  TimePoint share_start_time;          // When share_generation last changed.
  ShareMeters inbound;
  ShareMeters outbound;
  std::string name;
  RateLimiter host_packet_limiter{500us, /*burst_size=*/2048};  // For packets to controllers.
};

// An entry exists while a tunnel or a share refers to it.
class TenantTable {
 public:
  // This object must outlive the result.
  [[nodiscard]] std::shared_ptr<TenantMeters> get_tenant(const std::string& name);

  // Replaces all earlier shares. They never expire.
  void set_shares(const proto::WorkerShares& shares, TimePoint current_time);
  [[nodiscard]] std::span<const std::shared_ptr<TenantMeters>> get_tenants_with_shares() const {
    return tenants_with_shares_;
  }

 private:
  std::map<std::string, std::weak_ptr<TenantMeters>> tenants_;
  std::vector<std::shared_ptr<TenantMeters>> tenants_with_shares_;
};

}  // namespace ipsecgw
