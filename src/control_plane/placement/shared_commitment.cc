#include "control_plane/placement/shared_commitment.h"

namespace ipsecgw {

SharedCommitment SharedCommitment::from_record(const proto::TenantRecord& tenant) {
  const TwoWayRate rate = get_commitment(tenant);
  const proto::ExtraRate& extra = tenant.extra_rate();
  const auto make_extra_rate = [&](const TrafficRate& base) {
    const auto bits = static_cast<double>(extra.bits_per_second());
    return TrafficRate{bits, base.bits_per_second == 0
                                 ? bits / small_commitment_bits_per_packet
                                 : bits / base.bits_per_second * base.packets_per_second};
  };
  return {.rate = rate,
          .peak_bits_per_second = static_cast<double>(tenant.peak_bits_per_second()),
          .extra_rate = {make_extra_rate(rate.inbound), make_extra_rate(rate.outbound)},
          .extra_start_time = WallTime(extra.start_unix_milliseconds() * 1ms),
          .extra_end_time = WallTime(extra.end_unix_milliseconds() * 1ms)};
}

TwoWayRate SharedCommitment::get_rate(WallTime start_time, WallTime end_time) const {
  return extra_start_time <= end_time && start_time < extra_end_time ? rate + extra_rate : rate;
}

double SharedCommitment::get_peak_bits_per_second(WallTime time) const {
  if (peak_bits_per_second == 0) return 0;
  return peak_bits_per_second + get_rate(time, time).inbound.bits_per_second -
         rate.inbound.bits_per_second;
}

}  // namespace ipsecgw
