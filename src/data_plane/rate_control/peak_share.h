// One worker's part of a tenant's peak rate. A move can finish before the scheduler's next shares
// arrive, so a tunnel brings its part from the source, which counts until a share includes it.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "shared/capacity/two_way_rate.h"
#include "shared/common/identifiers.h"
#include "shared/common/time.h"

namespace ipsecgw {

class PeakShare {
 public:
  // Returns nullopt if it is unlimited. Only the bits count.
  [[nodiscard]] std::optional<TwoWayRate> get_rate() const;

  void apply_share(const proto::TenantShare& share, TimePoint current_time);
  // Both apply until the next share.
  void scale_rate(double factor) {
    if (assigned_rate_) assigned_rate_ = *assigned_rate_ * factor;
  }
  void set_min_rate(const TwoWayRate& min_rate) { min_rate_ = min_rate; }
  // Replaces an earlier arrival of the tunnel.
  void add_arrival(TunnelIndex index, const TwoWayRate& part, TimePoint current_time);

  [[nodiscard]] bool has_arrival() const {
    return !arrivals_.empty() || !included_indexes_.empty();
  }

  // The sum over the tenant's tunnels on the worker.
  void set_total_excess(const TwoWayRate& excess) { total_excess_ = excess; }
  // Returns what a tunnel with this excess takes along when it leaves.
  [[nodiscard]] TwoWayRate get_tunnel_part(TunnelIndex index, const TwoWayRate& excess) const;

 private:
  struct Arrival {
    TwoWayRate part;
    TimePoint expiry_time;
    bool is_included = false;  // By some share since the arrival.
  };

  std::optional<TwoWayRate> assigned_rate_;
  TwoWayRate min_rate_;
  std::set<TunnelIndex> included_indexes_;  // The arrivals for which assigned_rate_ allows.
  std::map<TunnelIndex, Arrival> arrivals_;
  TwoWayRate added_rate_;  // The sum of the other arrivals.
  TwoWayRate total_excess_;
};

}  // namespace ipsecgw
