// The state of rate enforcement that a tenant's tunnels share on one worker.
#pragma once

#include <map>
#include <memory>

#include "data_plane/rate_control/fair_share.h"
#include "data_plane/rate_control/rate_meter.h"
#include "shared/capacity/two_way_rate.h"

namespace ipsecgw {

// Both count only packets above their tunnel's own commitment.
struct ShareMeters {
  RateMeter committed;
  RateMeter peak;
};

struct TenantMeters {
  [[nodiscard]] ShareMeters& get_share(proto::TrafficClass traffic_class) {
    return traffic_class == proto::TRAFFIC_CLASS_OUTBOUND ? outbound : inbound;
  }

  TenantUsage usage;
  bool has_share = false;
  ShareMeters inbound;
  ShareMeters outbound;
  std::string name;
};

// An entry exists while a tunnel or a share refers to it.
class TenantTable {
 public:
  // A part of a peak rate that no scheduler renews would not follow the demand, so it expires.
  static constexpr Duration peak_lifetime = 3s;

  // This object must outlive the result.
  [[nodiscard]] std::shared_ptr<TenantMeters> get_tenant(const std::string& name);

  // Replaces all earlier shares.
  void set_shares(const proto::WorkerShares& shares, TimePoint current_time);
  void expire_peak_rates(TimePoint current_time);
  [[nodiscard]] bool has_shares() const { return !tenants_with_shares_.empty(); }

 private:
  std::map<std::string, std::weak_ptr<TenantMeters>> tenants_;
  std::vector<std::shared_ptr<TenantMeters>> tenants_with_shares_;
  TimePoint peak_expiry_time_;
};

}  // namespace ipsecgw
