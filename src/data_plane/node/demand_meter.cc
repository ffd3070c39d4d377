#include "data_plane/node/demand_meter.h"

#include "shared/capacity/share_interval.h"

namespace ipsecgw {
namespace {

// Returns the part of a steady rate that exceeds commitment.
TrafficRate get_steady_excess(const TrafficRate& rate, const TrafficRate& commitment) {
  double fraction = 0;
  for (const auto dimension : {&TrafficRate::bits_per_second, &TrafficRate::packets_per_second}) {
    if (commitment.*dimension > 0 && rate.*dimension > commitment.*dimension) {
      fraction = std::max(fraction, 1 - commitment.*dimension / rate.*dimension);
    }
  }
  return {fraction * rate.bits_per_second, fraction * rate.packets_per_second};
}

// A sender that loses packets slows down, so its demand counts twice.
double estimate_peak_demand(const ExcessCount& excess, Duration elapsed_time) {
  const TrafficCount count{.byte_count = excess.offered.byte_count + excess.capped_byte_count};
  return (excess.capped_byte_count > 0 ? 2 : 1) * count.get_rate(elapsed_time).bits_per_second;
}

proto::PeakDemand take_peak_demand(ShareMeters& share, const DemandHistogram& histogram,
                                   Duration elapsed_time) {
  // The scheduler applies a report for share_interval, so the rate of a shorter first scan would
  // count its bytes more than once.
  const Duration duration = std::max<Duration>(elapsed_time, share_interval);
  const auto take_rate = [&](std::uint64_t& byte_count) {
    const TrafficCount count{.byte_count = std::exchange(byte_count, 0)};
    return static_cast<float>(count.get_rate(duration).bits_per_second);
  };
  proto::PeakDemand demand;
  demand.set_committed_bits_per_second(take_rate(share.committed_byte_count));
  demand.set_forwarded_excess_bits_per_second(take_rate(share.forwarded_excess_byte_count));
  histogram.write_report(demand);
  return demand;
}

}  // namespace

TimePoint DemandMeter::get_deadline() const {
  if (tunnels_.get_tenants().get_tenants_with_shares().empty()) return TimePoint::max();
  // A much shorter interval would measure noise.
  const TimePoint latest_time = last_scan_time_ + share_interval * 3 / 2;
  return latest_time - latest_time.time_since_epoch() % share_interval;
}

void DemandMeter::scan_tunnels(TimePoint current_time) {
  if (tunnels_.get_tenants().get_tenants_with_shares().empty()) last_scan_time_ = current_time;
  if (current_time < get_deadline()) return;
  const Duration elapsed_time = current_time - last_scan_time_;
  const auto visit_tunnel = [&](HostedTunnel& tunnel) {
    if (tunnel.meters.tenant != nullptr && tunnel.meters.tenant->has_share) {
      sample_tunnel(tunnel.meters, elapsed_time);
    }
  };
  if (!tunnels_.sample_next_tunnels(last_scanned_index_, visit_tunnel)) return;
  last_scan_time_ = current_time;
  demand_ = finish_scan(elapsed_time);
}

void DemandMeter::sample_tunnel(TunnelMeters& meters, Duration elapsed_time) {
  TenantScan& tenant = tenants_[meters.tenant->name];
  ++tenant.tunnel_count;
  TunnelScan tunnel{&tenant, meters.index};
  const std::array<TrafficSample, 2> samples = meters.take_samples();
  for (std::size_t index = 0;
       const auto direction : {&TwoWayRate::inbound, &TwoWayRate::outbound}) {
    const auto& [total, excess] = samples.at(index);
    if (meters.tenant->has_peak_rate()) {
      tenant.histograms.at(index).add_demand(estimate_peak_demand(excess, elapsed_time));
    }
    ++index;
    // The full buckets of a tunnel that has just arrived hide its excess. Its share would then be
    // withdrawn just before it is needed, so a rate that lasts for two samples counts too.
    const TrafficRate rate = total.get_rate(elapsed_time);
    const TrafficRate previous_rate = std::exchange(meters.reported_rate.*direction, rate);
    const TrafficRate lasting_rate =
        std::ranges::min(rate, previous_rate, {}, &TrafficRate::bits_per_second);
    tunnel.excess.*direction =
        std::ranges::max(excess.offered.get_rate(elapsed_time),
                         get_steady_excess(lasting_rate, meters.commitment.*direction), {},
                         &TrafficRate::bits_per_second);
    tunnel.is_shed |= excess.is_shed;
  }
  if (meters.tenant->has_shared_commitment && tunnel.excess.get_mean().bits_per_second > 0) {
    excess_tunnels_.push_back(tunnel);
  }
}

void DemandMeter::list_largest_tunnels() {
  const auto listed_end =
      excess_tunnels_.begin() + std::min(std::ssize(excess_tunnels_), max_listed_tunnel_count);
  std::ranges::nth_element(
      excess_tunnels_, listed_end, std::greater(),
      [](const TunnelScan& tunnel) { return tunnel.excess.get_mean().bits_per_second; });
  for (auto tunnel = excess_tunnels_.begin(); tunnel != excess_tunnels_.end(); ++tunnel) {
    proto::TenantDemand& report = tunnel->tenant->report;
    const bool is_listed = tunnel < listed_end;
    proto::TunnelDemand& demand =
        is_listed ? *report.add_tunnels() : *report.mutable_unlisted_total();
    if (is_listed) demand.set_tunnel_index(tunnel->index);
    *demand.mutable_excess() = to_proto(to_two_way_rate(demand.excess()) + tunnel->excess);
    demand.set_is_shed(demand.is_shed() || tunnel->is_shed);
  }
  excess_tunnels_.clear();
}

proto::WorkerDemand DemandMeter::finish_scan(Duration elapsed_time) {
  list_largest_tunnels();
  proto::WorkerDemand demand;
  for (const auto& tenant : tunnels_.get_tenants().get_tenants_with_shares()) {
    auto& [histograms, tunnel_count, report] = tenants_[tenant->name];
    proto::PeakDemand inbound = take_peak_demand(tenant->inbound, histograms[0], elapsed_time);
    proto::PeakDemand outbound = take_peak_demand(tenant->outbound, histograms[1], elapsed_time);
    if (tenant->has_peak_rate() && inbound.ByteSizeLong() + outbound.ByteSizeLong() > 0) {
      *report.mutable_inbound() = std::move(inbound);
      *report.mutable_outbound() = std::move(outbound);
    }
    if (report.ByteSizeLong() == 0) continue;
    report.set_tenant(tenant->name);
    report.set_unlisted_tunnel_count(tunnel_count - report.tunnels_size());
    *demand.add_tenants() = std::move(report);
  }
  tenants_.clear();
  return demand;
}

}  // namespace ipsecgw
