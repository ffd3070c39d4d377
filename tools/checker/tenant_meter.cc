#include "checker/tenant_meter.h"

#include "checker/findings.h"

namespace ipsecgw::checker {

void TenantMeter::Counts::merge(const Counts& other) {
  offered_byte_count += other.offered_byte_count;
  offered_packet_count += other.offered_packet_count;
  delivered_packet_count += other.delivered_packet_count;
}

void TenantMeter::add_packet(const PacketRecord& packet) {
  get_time_bin(*this, packet.send_time)
      .counts[packet.direction]
      .merge({packet.size, 1, packet.is_delivered ? 1U : 0U});
}

void TenantMeter::record_shift(TimePoint time) { get_time_bin(*this, time).has_shift = true; }

void TenantMeter::merge(const TenantMeter& other) {
  commitment = other.commitment;
  TimePoint time = other.start_time;
  for (const Bin& other_bin : other.bins) {
    Bin& bin = get_time_bin(*this, time);
    for (const Direction direction : all_directions)
      bin.counts[direction].merge(other_bin.counts[direction]);
    bin.has_shift |= other_bin.has_shift;
    time += bin_width;
  }
}

std::optional<double> TenantMeter::compute_min_delivery_ratio() const {
  constexpr std::size_t bins_per_second = 1s / bin_width;
  std::optional<double> min_ratio;
  std::size_t first_index = 0;
  for (std::size_t end = 1; end <= bins.size(); ++end) {
    if (bins[end - 1].has_shift) first_index = end - 1 + shift_timeout / bin_width;
    if (end < first_index + bins_per_second) continue;
    for (const Direction direction : all_directions) {
      Counts total;
      for (std::size_t index = end - bins_per_second; index < end; ++index)
        total.merge(bins[index].counts[direction]);
      if (total.offered_packet_count == 0) continue;
      const double committed_share =
          std::min({1.0, compute_ratio(commitment.bits_per_second, 8 * total.offered_byte_count),
                    compute_ratio(commitment.packets_per_second, total.offered_packet_count)});
      const double delivered_share =
          compute_ratio(total.delivered_packet_count, total.offered_packet_count);
      min_ratio = std::min(min_ratio.value_or(1), delivered_share / committed_share);
    }
  }
  return min_ratio;
}

}  // namespace ipsecgw::checker
