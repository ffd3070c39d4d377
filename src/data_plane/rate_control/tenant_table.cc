#include "data_plane/rate_control/tenant_table.h"

namespace ipsecgw {
namespace {

constexpr Duration overdraft_lifetime = 2s;
// By then the worker has reported its demand, and a division has used that.
constexpr int max_demand_interval_count = 4;

// A falling share keeps its overdraft in bytes, to repay it when the share rises again. If demand
// does not raise the share, repayment could take minutes, so the bucket restarts empty.
void expire_overdraft(RateMeter& meter, OverdraftTimer& timer, bool has_demand,
                      TimePoint current_time) {
  // An expedited flood alone holds a meter at one depth, plus a packet.
  if (!meter.has_credit(current_time + RateMeter::burst_duration, /*is_expedited=*/true)) {
    if (has_demand) ++timer.demand_interval_count;
    if (current_time < timer.credit_time + overdraft_lifetime ||
        timer.demand_interval_count < max_demand_interval_count) {
      return;
    }
    std::array fill_times = meter.get_fill_times(current_time);
    for (Duration& time : fill_times) time = std::min(time, RateMeter::burst_duration);
    meter.set_fill_times(fill_times, current_time);
  }
  timer = {.credit_time = current_time};
}

void expire_overdrafts(ShareMeters& meters, TimePoint current_time) {
  const bool has_demand = std::exchange(meters.has_demand, false);
  expire_overdraft(meters.committed, meters.committed_timer, has_demand, current_time);
  expire_overdraft(meters.peak, meters.peak_timer, has_demand, current_time);
}

// RateMeter takes zero as unlimited.
void set_share(ShareMeters& meters, const proto::TenantShare& share,
               const std::optional<proto::TenantTotals>& previous_totals,
               TrafficRate TwoWayRate::*direction, TimePoint current_time) {
  if (previous_totals && share.has_totals()) {
    meters.committed.scale_overdraft(to_two_way_rate(previous_totals->committed()).*direction,
                                     to_two_way_rate(share.totals().committed()).*direction,
                                     current_time);
    meters.peak.scale_overdraft({previous_totals->peak_bits_per_second()},
                                {share.totals().peak_bits_per_second()}, current_time);
  }
  expire_overdrafts(meters, current_time);
  const TrafficRate committed = to_two_way_rate(share.committed()).*direction;
  meters.committed.change_rate(
      {std::max(1.0, committed.bits_per_second), std::max(1.0, committed.packets_per_second)},
      current_time);
}

void apply_due_changes(proto::TenantTotals& totals, PeakShare& peak_share, Duration share_age) {
  auto& changes = *totals.mutable_changes();
  while (!changes.empty() &&
         std::cmp_less_equal(changes[0].delay_milliseconds(), share_age / 1ms)) {
    if (totals.peak_bits_per_second() > 0) {
      peak_share.scale_rate(changes[0].peak_bits_per_second() / totals.peak_bits_per_second());
    }
    totals.set_peak_bits_per_second(changes[0].peak_bits_per_second());
    *totals.mutable_committed() = changes[0].committed();
    changes.erase(changes.begin());
  }
}

}  // namespace

void TenantMeters::update_peak_meters(TimePoint current_time) {
  const std::optional<TwoWayRate> rate = peak_share.get_rate();
  const auto update_meter = [&](RateMeter& meter, TrafficRate TwoWayRate::*direction,
                                bool is_burst_exhausted, bool has_debt) {
    const double bits_per_second = rate ? std::max(1.0, ((*rate).*direction).bits_per_second) : 0;
    // After a shift of demand, the burst makes up for the delay of the share, unless the tenant has
    // had its rate anyway. A move has no such delay.
    if (rate && (has_debt || (is_burst_exhausted && peak_share.has_arrival()))) {
      meter.change_bit_rate_without_burst(bits_per_second, current_time);
    } else {
      meter.change_rate({bits_per_second}, current_time);
    }
  };
  update_meter(inbound.peak, &TwoWayRate::inbound, totals && totals->is_inbound_burst_exhausted(),
               totals && totals->has_inbound_debt());
  update_meter(outbound.peak, &TwoWayRate::outbound,
               totals && totals->is_outbound_burst_exhausted(),
               totals && totals->has_outbound_debt());
}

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
    tenant.has_shared_commitment = share.has_committed();
    set_share(tenant.inbound, share, tenant.totals, &TwoWayRate::inbound, current_time);
    set_share(tenant.outbound, share, tenant.totals, &TwoWayRate::outbound, current_time);
    tenant.totals = share.has_totals() ? std::optional(share.totals()) : std::nullopt;
    tenant.peak_share.apply_share(share, current_time);
    tenant.update_peak_meters(current_time);
  }
  for (const auto& tenant : previous_tenants) {
    if (tenant->has_share) continue;
    ++tenant->share_generation;
    tenant->peak_share.apply_share({}, current_time);
    // At their last rate, the unused buckets would fill until a share returns.
    for (ShareMeters* meters : {&tenant->inbound, &tenant->outbound}) {
      meters->peak.change_rate({.bits_per_second = 1}, current_time);
    }
  }
  share_time_ = current_time;
}

void TenantTable::expire_peak_rates(TimePoint current_time) {
  if (current_time < share_time_ + peak_lifetime) return;
  for (const auto& tenant : tenants_with_shares_) {
    if (!tenant->has_shared_commitment) continue;
    if (tenant->totals) {
      apply_due_changes(*tenant->totals, tenant->peak_share, current_time - share_time_);
      tenant->peak_share.set_min_rate(to_two_way_rate(tenant->totals->committed()));
    } else {
      tenant->peak_share.apply_share({}, current_time);
    }
    tenant->update_peak_meters(current_time);
  }
}

}  // namespace ipsecgw
