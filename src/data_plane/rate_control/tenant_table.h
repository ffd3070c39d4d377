// The state of rate enforcement that a tenant's tunnels share on one worker.
#pragma once

#include <map>
#include <memory>

#include "data_plane/rate_control/fair_share.h"
#include "data_plane/rate_control/peak_share.h"
#include "data_plane/rate_control/rate_meter.h"
#include "shared/capacity/two_way_rate.h"

namespace ipsecgw {

// For an overdraft of more than twice a meter's depth.
struct OverdraftTimer {
  TimePoint credit_time;          // When the meter was last seen without one.
  int demand_interval_count = 0;  // Intervals between shares since then that had demand.
};

// Both count only packets above their tunnel's own commitment.
struct ShareMeters {
  RateMeter committed;
  RateMeter peak;
  OverdraftTimer committed_timer;
  OverdraftTimer peak_timer;
  bool has_demand = false;  // Such a packet has arrived since the last share.
};

struct TenantMeters {
  [[nodiscard]] ShareMeters& get_share(proto::TrafficClass traffic_class) {
    return traffic_class == proto::TRAFFIC_CLASS_OUTBOUND ? outbound : inbound;
  }

  // Follows a change of peak_share.
  void update_peak_meters(TimePoint current_time);

  TenantUsage usage;
  bool has_share = false;
  bool has_shared_commitment = false;  // Its TenantShare has `committed`, even if that is zero.
  std::uint32_t share_generation = 0;  // Rises whenever has_share becomes false.
  ShareMeters inbound;
  ShareMeters outbound;
  std::string name;
  PeakShare peak_share;
  std::optional<proto::TenantTotals> totals;  // Of its last TenantShare.
};

// An entry exists while a tunnel or a share refers to it.
class TenantTable {
 public:
  // A part of a peak rate that no scheduler renews does not follow the demand. After this time
  // it rises to the tenant's whole shared commitment, or is lifted if that is unknown.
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
  TimePoint share_time_;  // Of the last set_shares().
};

}  // namespace ipsecgw
