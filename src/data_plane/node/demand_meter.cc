#include "data_plane/node/demand_meter.h"

#include "shared/capacity/share_interval.h"

namespace ipsecgw {

TimePoint DemandMeter::get_deadline() const {
  if (!tunnels_.get_tenants().has_shares()) return TimePoint::max();
  // A much shorter interval would measure noise.
  const TimePoint latest_time = last_scan_time_ + share_interval * 3 / 2;
  return latest_time - latest_time.time_since_epoch() % share_interval;
}

void DemandMeter::scan_tunnels(TimePoint current_time) {
  if (!tunnels_.get_tenants().has_shares()) last_scan_time_ = current_time;
  if (current_time < get_deadline()) return;
  const auto visit_tunnel = [&](HostedTunnel& tunnel) {
    if (tunnel.meters.tenant != nullptr && tunnel.meters.tenant->has_share) {
      sample_tunnel(tunnel.meters, current_time - last_scan_time_);
    }
  };
  if (!tunnels_.visit_next_tunnels(last_scanned_index_, visit_tunnel)) return;
  last_scan_time_ = current_time;
  demand_.emplace();
  for (auto& [name, tenant] : std::exchange(tenants_, {})) {
    tenant.set_tenant(name);
    tunnels_.get_tenants().get_tenant(name)->peak_share.set_total_excess(uncapped_excesses_[name]);
    *demand_->add_tenants() = std::move(tenant);
  }
  uncapped_excesses_.clear();
  tunnels_.get_tenants().expire_peak_rates(current_time);
}

void DemandMeter::sample_tunnel(TunnelMeters& meters, Duration elapsed_time) {
  proto::TunnelDemand tunnel;
  TwoWayRate committed;
  TwoWayRate uncapped;
  TwoWayRate capped;
  TwoWayRate forwarded_excess;
  // Without a share no scan samples the tunnel, so its last total is older than elapsed_time.
  const std::uint32_t generation = meters.tenant->share_generation;
  const bool is_consecutive = std::exchange(meters.reported_generation, generation) == generation;
  for (const auto& [traffic_class, direction] :
       {std::pair(proto::TRAFFIC_CLASS_FROM_PEER, &TwoWayRate::inbound),
        std::pair(proto::TRAFFIC_CLASS_OUTBOUND, &TwoWayRate::outbound)}) {
    const TrafficCount& total = meters.get_direction(traffic_class).offered;
    const ExcessCount excess =
        std::exchange(meters.get_excess(traffic_class), {.reported_total = total});
    if (excess.reported_total && is_consecutive) {
      committed.*direction =
          (total - *excess.reported_total - excess.offered).get_rate(elapsed_time);
    }
    uncapped.*direction = excess.offered.get_rate(elapsed_time);
    capped.*direction = excess.capped.get_rate(elapsed_time);
    if (excess.is_shed) {
      tunnel.set_is_shed(true);
    } else {
      forwarded_excess.*direction = uncapped.*direction;
    }
    if (excess.capped.packet_count > 0) tunnel.set_is_capped(true);
  }
  meters.reported_excess = uncapped;
  const TwoWayRate excess = uncapped + capped;
  if ((committed + excess).get_mean().packets_per_second == 0) return;
  proto::TenantDemand& tenant = tenants_[meters.tenant->name];
  *tenant.mutable_committed() = to_proto(to_two_way_rate(tenant.committed()) + committed);
  *tenant.mutable_forwarded() =
      to_proto(to_two_way_rate(tenant.forwarded()) + committed + forwarded_excess);
  if (excess.get_mean().packets_per_second == 0) return;
  uncapped_excesses_[meters.tenant->name] += uncapped;
  tunnel.set_tunnel_index(meters.index);
  *tunnel.mutable_excess() = to_proto(excess);
  *tenant.add_tunnels() = std::move(tunnel);
}

}  // namespace ipsecgw
