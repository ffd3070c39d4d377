#include "data_plane/rate_control/tenant_table.h"

namespace ipsecgw {
namespace {

// RateMeter takes zero as unlimited.
void set_share(ShareMeters& meters, const proto::TenantShare& share,
               TrafficRate TwoWayRate::*direction, TimePoint current_time) {
  const TrafficRate committed = to_two_way_rate(share.committed()).*direction;
  const TrafficRate peak = to_two_way_rate(share.peak()).*direction;
  meters.committed.change_rate(
      {std::max(1.0, committed.bits_per_second), std::max(1.0, committed.packets_per_second)},
      current_time);
  meters.peak.change_rate({share.has_peak() ? std::max(1.0, peak.bits_per_second) : 0},
                          current_time);
}

}  // namespace

std::shared_ptr<TenantMeters> TenantTable::get_tenant(const std::string& name) {
  const auto [position, is_new] = tenants_.try_emplace(name);
  if (!is_new) return position->second.lock();
  std::shared_ptr<TenantMeters> tenant(new TenantMeters{.name = name},
                                       [this](TenantMeters* unused) {
                                         tenants_.erase(unused->name);
                                         delete unused;
                                       });
  position->second = tenant;
  return tenant;
}

void TenantTable::set_shares(const proto::WorkerShares& shares, TimePoint current_time) {
  const auto previous_tenants = std::exchange(tenants_with_shares_, {});
  for (const auto& tenant : previous_tenants) tenant->has_share = false;
  for (const proto::TenantShare& share : shares.tenants()) {
    TenantMeters& tenant = *tenants_with_shares_.emplace_back(get_tenant(share.tenant()));
    tenant.has_share = true;
    set_share(tenant.inbound, share, &TwoWayRate::inbound, current_time);
    set_share(tenant.outbound, share, &TwoWayRate::outbound, current_time);
  }
  peak_expiry_time_ = current_time + peak_lifetime;
}

void TenantTable::expire_peak_rates(TimePoint current_time) {
  if (current_time < peak_expiry_time_) return;
  for (const auto& tenant : tenants_with_shares_) tenant->inbound.peak = tenant->outbound.peak = {};
}

}  // namespace ipsecgw
