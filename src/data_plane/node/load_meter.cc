#include "data_plane/node/load_meter.h"

namespace ipsecgw {
namespace {

constexpr std::ptrdiff_t max_reported_tunnel_count = 64;

void add_rate(TrafficRate& total, const TrafficRate& rate) {
  total.bits_per_second += rate.bits_per_second;
  total.packets_per_second += rate.packets_per_second;
}

}  // namespace

void LoadMeter::scan_tunnels(TimePoint current_time) {
  if (current_time < get_deadline()) return;
  const auto sample_rate = [&](const TrafficCount& count, TrafficCount& previous_count) {
    return (count - std::exchange(previous_count, count)).get_rate(current_time - last_scan_time_);
  };
  const bool is_finished =
      tunnels_.sample_next_tunnels(last_scanned_index_, [&](HostedTunnel& tunnel) {
        tunnels_.collect_traffic(tunnel, /*is_departure=*/false);
        const TrafficRate inbound =
            sample_rate(tunnel.meters.inbound.offered, tunnel.reported_inbound_count);
        const TrafficRate outbound =
            sample_rate(tunnel.meters.outbound.offered, tunnel.reported_outbound_count);
        const double utilization =
            capacity_.get_measured_utilization(inbound, outbound, tunnel.sas.get_cipher());
        if (utilization > 0 && tunnel.is_forwarding()) {
          utilizations_.emplace_back(utilization, tunnel.index);
          add_rate(totals_[tunnel.sas.get_cipher()].inbound, inbound);
          add_rate(totals_[tunnel.sas.get_cipher()].outbound, outbound);
        }
      });
  if (!is_finished) return;
  last_scan_time_ = current_time;
  finish_scan();
}

// A capacity override limits each direction and dimension separately, so the tunnels' utilizations
// can add up to more than the worker's. They are scaled down to it.
void LoadMeter::finish_scan() {
  double total = 0;
  double link_total = 0;
  double bits_per_second = 0;
  for (const auto& [cipher, rates] : std::exchange(totals_, {})) {
    total += capacity_.get_measured_utilization(rates.inbound, rates.outbound, cipher);
    link_total += capacity_.get_measured_link_utilization(rates.inbound, rates.outbound);
    bits_per_second += rates.inbound.bits_per_second + rates.outbound.bits_per_second;
  }
  double tunnel_sum = 0;
  for (const auto& [utilization, index] : utilizations_) tunnel_sum += utilization;
  load_.emplace().set_utilization(static_cast<float>(total));
  load_->set_link_utilization(static_cast<float>(link_total));
  load_->set_bits_per_second(static_cast<float>(bits_per_second));

  const auto end =
      utilizations_.begin() + std::min(std::ssize(utilizations_), max_reported_tunnel_count);
  std::partial_sort(utilizations_.begin(), end, utilizations_.end(), std::greater());
  for (const auto& [utilization, index] : std::span(utilizations_.begin(), end)) {
    proto::TunnelLoad& tunnel = *load_->add_busiest_tunnels();
    tunnel.set_tunnel_index(index);
    tunnel.set_utilization(static_cast<float>(utilization * total / tunnel_sum));
  }
  utilizations_.clear();
}

}  // namespace ipsecgw
