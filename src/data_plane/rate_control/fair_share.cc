#include "data_plane/rate_control/fair_share.h"

#include <utility>

namespace ipsecgw {
namespace {

constexpr Duration burst_duration = 10ms;
constexpr double decrease_factor = 0.7;
// A clear interval raises the worker's whole load by this fraction. The same fraction of one
// tenant's share would leave the worker idle for most of a second after each decrease.
constexpr double load_increase = 0.08;
// Also added at each increase, which makes workers behind one congested front end converge.
constexpr double min_share = 0.001;
// Above anything that a worker can forward, however pessimistic its model is.
constexpr double max_share = 10;

}  // namespace

void FairShare::charge_share(TenantUsage& tenant, double previous_work, double work,
                             TimePoint time) {
  if (tenant.interval_work >= near_share_work_ && previous_work < near_share_work_) {
    ++near_share_tenant_count_;
  }
  tenant.charged_until = std::max(tenant.charged_until, time - burst_duration) +
                         std::chrono::duration_cast<Duration>(1s * (work / *share_));
}

void FairShare::finish_interval(QueueState state, Duration interval, double forwarded_work) {
  const double max_usage = std::exchange(max_interval_work_, 0) / to_seconds(interval);
  const int tenant_count = std::max(1, std::exchange(near_share_tenant_count_, 0));
  ++interval_number_;
  if (state == QueueState::congested) {
    share_ = std::max(min_share, decrease_factor * std::min(share_.value_or(max_share), max_usage));
  } else if (state == QueueState::clear && share_) {
    const double load_per_tenant = forwarded_work / to_seconds(interval) / tenant_count;
    const double increase = load_increase * std::max(*share_, load_per_tenant);
    share_ = std::min(max_share, *share_ + increase + min_share);
  }
  near_share_work_ = share_.value_or(0) * to_seconds(CongestionDetector::interval) / 2;
}

}  // namespace ipsecgw
