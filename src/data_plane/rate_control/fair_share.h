// Divides a worker's spare capacity between tenants.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "data_plane/rate_control/congestion_detector.h"

namespace ipsecgw {

// One tenant's traffic above commitment, over all its tunnels on one worker.
struct TenantUsage {
  TimePoint charged_until;
  std::uint64_t interval_number = 0;
  double interval_work = 0;
};

// Every tenant may use the same utilization, the share. It falls while the worker is congested and
// rises while its queue is clear, so it settles at the max-min fair level of whatever capacity is
// really spare. Work is in the unit of PacketCost.
class FairShare {
 public:
  [[nodiscard]] bool is_limited() const { return share_.has_value(); }

  [[nodiscard]] bool has_credit(const TenantUsage& tenant, TimePoint time) const {
    return !share_ || tenant.charged_until <= time;
  }
  void charge_work(TenantUsage& tenant, double work, TimePoint time) {
    // Whether this is the tenant's first packet in the interval is unpredictable, so no branch.
    const bool is_same_interval =
        std::exchange(tenant.interval_number, interval_number_) == interval_number_;
    const double previous_work = tenant.interval_work * static_cast<double>(is_same_interval);
    tenant.interval_work = previous_work + work;
    max_interval_work_ = std::max(max_interval_work_, tenant.interval_work);
    if (share_) [[unlikely]]
      charge_share(tenant, previous_work, work, time);
  }

  // forwarded_work is that of all packets in the interval, including those within commitments.
  void finish_interval(QueueState state, Duration interval, double forwarded_work);
  void remove_limit() { share_.reset(); }

 private:
  void charge_share(TenantUsage& tenant, double previous_work, double work, TimePoint time);

  std::optional<double> share_;
  std::uint64_t interval_number_ = 0;
  double max_interval_work_ = 0;  // Of any one tenant.
  // A tenant is near its share once its work in this interval reaches near_share_work_.
  double near_share_work_ = 0;
  int near_share_tenant_count_ = 0;
};

}  // namespace ipsecgw
