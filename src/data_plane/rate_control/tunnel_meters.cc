#include "data_plane/rate_control/tunnel_meters.h"

#include <utility>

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

// The depth of a bucket, and the overdraft of expedited packets.
constexpr Duration max_moving_fill_time = 2 * RateMeter::burst_duration;

// In the order of ReleasedShare::fill_microseconds. Meters is TunnelMeters, which may be const.
template <typename Meters>
auto list_moving_meters(Meters& meters) {
  return std::array<decltype(&meters.inbound.peak), 6>{
      &meters.inbound.committed, &meters.outbound.committed,   &meters.inbound.peak,
      &meters.outbound.peak,     &meters.tenant->inbound.peak, &meters.tenant->outbound.peak};
}

// The leading elements of list_moving_meters(). The others are the tenant's.
constexpr int own_meter_count = 4;

// Makes meter lack at least fraction of what the source's buckets lacked at export_time.
void import_lack(RateMeter& meter, const std::array<Duration, 2>& source_times, double fraction,
                 TimePoint export_time) {
  std::array fill_times = meter.get_fill_times(export_time);
  for (std::size_t index = 0; index < fill_times.size(); ++index) {
    fill_times[index] =
        std::max(fill_times[index], std::chrono::round<Duration>(source_times[index] * fraction));
  }
  // A bucket that was full all along also covers packets that have waited for over its depth.
  if (fill_times != std::array<Duration, 2>{}) meter.set_fill_times(fill_times, export_time);
}

// Gives the bucket of bytes at least fraction of the credit that the source's had.
void import_credit(RateMeter& meter, Duration source_time, double fraction,
                   TimePoint current_time) {
  const auto credit =
      std::chrono::round<Duration>((RateMeter::burst_duration - source_time) * fraction);
  std::array fill_times = meter.get_fill_times(current_time);
  if (credit <= 0s || fill_times[0] <= RateMeter::burst_duration - credit) return;
  fill_times[0] = RateMeter::burst_duration - credit;
  meter.set_fill_times(fill_times, current_time);
}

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
  const bool has_excess = (peak + reported_excess).get_mean().bits_per_second != 0;
  if (!has_excess && inbound.peak.get_fill_times(current_time)[0] == 0s &&
      outbound.peak.get_fill_times(current_time)[0] == 0s) {
    return std::nullopt;
  }
  proto::ReleasedShare share;
  if (has_excess) *share.mutable_peak() = to_proto(peak);
  for (const RateMeter* meter : list_moving_meters(*this)) {
    for (const Duration fill_time : meter->get_fill_times(current_time)) {
      share.add_fill_microseconds(
          static_cast<std::uint32_t>(std::min(fill_time, max_moving_fill_time) / 1us));
    }
  }
  return share;
}

void TunnelMeters::import_share(const proto::ReleasedShare& share, TimePoint min_export_time,
                                TimePoint current_time) {
  const auto meters = list_moving_meters(*this);
  if (std::cmp_not_equal(share.fill_microseconds_size(), 2 * meters.size())) return;
  const TwoWayRate part = to_two_way_rate(share.peak());
  if (share.has_peak()) {
    tenant->peak_share.add_arrival(index, part, current_time);
    tenant->update_peak_meters(current_time);
  }
  // The tenant's buckets take the level of the tunnel's part. Within the tenant's peak rate, that
  // part brings a whole burst instead.
  const TwoWayRate worker_rate = tenant->peak_share.get_rate().value_or(TwoWayRate{});
  const auto get_fraction = [&](TrafficRate TwoWayRate::*direction, bool is_burst_exhausted) {
    const double rate = (worker_rate.*direction).bits_per_second;
    if (!is_burst_exhausted || rate <= 0) return 0.0;
    return std::min(1.0, (part.*direction).bits_per_second / rate);
  };
  const proto::TenantTotals totals = tenant->totals.value_or(proto::TenantTotals());
  const auto get_source_times = [&](int meter_index) {
    return std::array<Duration, 2>{share.fill_microseconds(2 * meter_index) * 1us,
                                   share.fill_microseconds(2 * meter_index + 1) * 1us};
  };
  for (int meter_index = 0; meter_index < own_meter_count; ++meter_index) {
    import_lack(*meters.at(meter_index), get_source_times(meter_index), /*fraction=*/1,
                min_export_time);
  }
  const std::array fractions{
      get_fraction(&TwoWayRate::inbound, totals.is_inbound_burst_exhausted()),
      get_fraction(&TwoWayRate::outbound, totals.is_outbound_burst_exhausted())};
  for (int meter_index = own_meter_count; const double fraction : fractions) {
    import_credit(*meters.at(meter_index), get_source_times(meter_index)[0], fraction,
                  current_time);
    import_lack(*meters.at(meter_index), get_source_times(meter_index), fraction, min_export_time);
    ++meter_index;
  }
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
