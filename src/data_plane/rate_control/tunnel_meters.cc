#include "data_plane/rate_control/tunnel_meters.h"

#include <utility>

#include "data_plane/esp/transform.h"
#include "shared/capacity/share_interval.h"

namespace ipsecgw {
namespace {

// As multiples of the commitment. A tunnel keeps its commitment while forgeries from its
// peer's address arrive at that rate. Other addresses need only let a peer that has moved through.
constexpr double peer_failure_factor = 1.25;
constexpr double other_failure_factor = 0.1;
// Added to both, so that a slow tunnel's bucket holds several packets.
constexpr TrafficRate base_failure_budget{.bits_per_second = 20 * 1500 * 8,
                                          .packets_per_second = 20};

// How long after a moved tunnel its tenant's share may arrive. The scheduler sends both at once.
// Older traffic may precede the peak rate itself, and must cause no debt.
constexpr Duration max_share_delay = share_interval / 4;

constexpr std::array inbound_classes{proto::TRAFFIC_CLASS_FROM_PEER,
                                     proto::TRAFFIC_CLASS_FROM_OTHER_ADDRESS};

}  // namespace

TrafficRate get_esp_rate(const TrafficRate& inner_rate) {
  return {
      inner_rate.bits_per_second + 8 * inner_rate.packets_per_second * esp::Transform::max_overhead,
      inner_rate.packets_per_second};
}

void TunnelMeters::set_rates(const TwoWayRate& committed_rate, double peak_bits_per_second,
                             TimePoint current_time) {
  start_time = std::min(start_time, current_time);
  commitment = committed_rate;
  for (auto [direction, rate] :
       {std::pair(&inbound, commitment.inbound), std::pair(&outbound, commitment.outbound)}) {
    // A committed packet is not compared with the peak rate.
    if (peak_bits_per_second != 0 &&
        (rate.bits_per_second == 0 || rate.bits_per_second > peak_bits_per_second)) {
      rate.bits_per_second = peak_bits_per_second;
    }
    direction->committed.set_rate(rate, current_time, rate_change_time);
    direction->peak.set_rate(peak_bits_per_second / 8, current_time, rate_change_time);
  }
  for (const proto::TrafficClass traffic_class : inbound_classes) {
    classes[traffic_class].failure_budget.set_rate(get_failure_budget(traffic_class), current_time,
                                                   rate_change_time);
  }
  rate_change_time = current_time;
}

void TunnelMeters::set_tenant(std::shared_ptr<TenantMeters> new_tenant) {
  if (tenant == nullptr) reported_generation = new_tenant->share_generation;
  tenant = std::move(new_tenant);
}

std::array<TrafficSample, 2> TunnelMeters::take_samples() {
  if (tenant == nullptr || !tenant->has_share) return {};
  const bool is_consecutive =
      std::exchange(reported_generation, tenant->share_generation) == tenant->share_generation;
  // A moved tunnel can arrive before its tenant's share. Its first sample holds the burst of its
  // full buckets, which the tenant must repay.
  const bool is_new_arrival = start_time >= tenant->share_start_time - max_share_delay;
  const auto take_sample = [&](proto::TrafficClass traffic_class) {
    const TrafficCount& total = get_direction(traffic_class).offered;
    ExcessMeters& excess = get_excess(traffic_class);
    const TrafficSample sample{total - std::exchange(excess.reported_total, total),
                               std::exchange(excess.count, {})};
    if (is_consecutive || is_new_arrival) {
      tenant->get_share(traffic_class).committed_byte_count +=
          (sample.total - sample.excess.offered).byte_count;
    }
    return is_consecutive ? sample : TrafficSample{};
  };
  return {take_sample(proto::TRAFFIC_CLASS_FROM_PEER), take_sample(proto::TRAFFIC_CLASS_OUTBOUND)};
}

TrafficRate TunnelMeters::get_failure_budget(proto::TrafficClass traffic_class) const {
  if (traffic_class == proto::TRAFFIC_CLASS_OUTBOUND) return {};
  const double factor =
      traffic_class == proto::TRAFFIC_CLASS_FROM_PEER ? peer_failure_factor : other_failure_factor;
  const TrafficRate rate = get_esp_rate(commitment.inbound);
  return {base_failure_budget.bits_per_second + factor * rate.bits_per_second,
          base_failure_budget.packets_per_second + factor * rate.packets_per_second};
}

TrafficCount TunnelMeters::get_forwarded_count(proto::TrafficClass traffic_class) const {
  if (traffic_class == proto::TRAFFIC_CLASS_OUTBOUND) {
    return outbound.offered - classes[traffic_class].shed;
  }
  return inbound.offered - classes[inbound_classes[0]].shed - classes[inbound_classes[1]].shed;
}

}  // namespace ipsecgw
