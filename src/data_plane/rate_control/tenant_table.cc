#include "data_plane/rate_control/tenant_table.h"

#include <optional>
#include <set>
#include <utility>

namespace ipsecgw {
namespace {

void set_share_meters(ShareMeters& meters, const TrafficRate& committed_rate,
                      std::optional<float> fair_bits_per_second, TimePoint current_time) {
  meters.committed.set_share(committed_rate, current_time);
  const float fair_rate = fair_bits_per_second ? std::max(1.F, *fair_bits_per_second) / 8 : 0;
  if (std::exchange(meters.fair_bytes_per_second, fair_rate) != fair_rate) {
    meters.fair_rate_change_time = current_time;
  }
}

void apply_tenant_share(TenantMeters& tenant, const proto::TenantShare& share,
                        TimePoint current_time) {
  tenant.has_shared_commitment = share.has_committed();
  const TwoWayRate committed_rate = to_two_way_rate(share.committed());
  const auto get_fair_rate = [&](float bits_per_second) {
    return share.has_fair_rates() ? std::optional(bits_per_second) : std::nullopt;
  };
  set_share_meters(tenant.inbound, committed_rate.inbound,
                   get_fair_rate(share.fair_rates().inbound_bits_per_second()), current_time);
  set_share_meters(tenant.outbound, committed_rate.outbound,
                   get_fair_rate(share.fair_rates().outbound_bits_per_second()), current_time);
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
  std::set<const TenantMeters*> renewed_tenants;
  for (const proto::TenantShare& share : shares.tenants()) {
    TenantMeters& tenant = *tenants_with_shares_.emplace_back(get_tenant(share.tenant()));
    renewed_tenants.insert(&tenant);
    if (!std::exchange(tenant.has_share, true)) {
      ++tenant.share_generation;
      tenant.share_start_time = current_time;
    }
    apply_tenant_share(tenant, share, current_time);
  }
  for (const auto& tenant : previous_tenants) {
    if (renewed_tenants.contains(tenant.get())) continue;
    tenant->has_share = tenant->has_shared_commitment = false;
    tenant->inbound = tenant->outbound = {};
  }
}

}  // namespace ipsecgw
