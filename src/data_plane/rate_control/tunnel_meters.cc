#include "data_plane/rate_control/tunnel_meters.h"

#include "data_plane/esp/transform.h"

namespace ipsecgw {
namespace {

// As multiples of the commitment. A tunnel keeps its commitment while forgeries from its
// peer's address arrive at that rate. Other addresses need only let a peer that has moved through.
constexpr double peer_failure_factor = 1.25;
constexpr double other_failure_factor = 0.1;
// Added to both, so that a slow tunnel's bucket holds several packets.
constexpr TrafficRate base_failure_budget{.bits_per_second = 20 * 1500 * 8,
                                          .packets_per_second = 20};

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
  commitment = committed_rate;
  const auto set_rate = [&](RateMeter& meter, const TrafficRate& rate) {
    meter.reconfigure_rate(rate, current_time, rate_change_time);
  };
  set_rate(inbound.committed, commitment.inbound);
  set_rate(outbound.committed, commitment.outbound);
  for (DirectionMeters* direction : {&inbound, &outbound}) {
    set_rate(direction->peak, {.bits_per_second = peak_bits_per_second});
  }
  for (const proto::TrafficClass traffic_class : inbound_classes) {
    set_rate(classes[traffic_class].failure_budget, get_failure_budget(traffic_class));
  }
  rate_change_time = current_time;
}

std::optional<proto::ReleasedShare> TunnelMeters::export_share(TimePoint current_time) const {
  const TwoWayRate peak = tenant->peak_share.get_tunnel_part(index, reported_excess);
  if ((peak + reported_excess).get_mean().bits_per_second == 0) return std::nullopt;
  proto::ReleasedShare share;
  *share.mutable_peak() = to_proto(peak);
  for (const DirectionMeters* direction : {&inbound, &outbound}) {
    for (const Duration fill_time : direction->committed.get_fill_times(current_time)) {
      share.add_fill_microseconds(
          static_cast<std::uint32_t>(std::min(fill_time, RateMeter::burst_duration) / 1us));
    }
  }
  return share;
}

void TunnelMeters::import_share(const proto::ReleasedShare& share, TimePoint current_time) {
  const auto& fill_times = share.fill_microseconds();
  if (fill_times.size() != TwoWayRate::dimension_count) return;
  inbound.committed.set_fill_times({fill_times[0] * 1us, fill_times[1] * 1us}, current_time);
  outbound.committed.set_fill_times({fill_times[2] * 1us, fill_times[3] * 1us}, current_time);
  tenant->peak_share.add_arrival(index, to_two_way_rate(share.peak()), current_time);
  tenant->update_peak_meters(current_time);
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
