#include "shared/capacity/two_way_rate.h"

#include <cmath>

namespace ipsecgw {

double& TwoWayRate::operator[](std::size_t dimension) {
  TrafficRate& rate = dimension < 2 ? inbound : outbound;
  return dimension % 2 == 0 ? rate.bits_per_second : rate.packets_per_second;
}

TwoWayRate& TwoWayRate::operator+=(const TwoWayRate& other) {
  for (std::size_t index = 0; index < dimension_count; ++index) (*this)[index] += other[index];
  return *this;
}

TwoWayRate TwoWayRate::operator*(double factor) const {
  TwoWayRate product = *this;
  for (std::size_t index = 0; index < dimension_count; ++index) product[index] *= factor;
  return product;
}

TrafficRate TwoWayRate::get_mean() const {
  return {(inbound.bits_per_second + outbound.bits_per_second) / 2,
          (inbound.packets_per_second + outbound.packets_per_second) / 2};
}

TwoWayRate scale_by_ratio(TwoWayRate rate, const TwoWayRate& part, const TwoWayRate& total) {
  for (std::size_t dimension = 0; dimension < TwoWayRate::dimension_count; ++dimension) {
    rate[dimension] *=
        part[dimension] > 0 ? part[dimension] / std::max(part[dimension], total[dimension]) : 0;
  }
  return rate;
}

TwoWayRate to_two_way_rate(const proto::TwoWayRate& rate) {
  return {{rate.inbound_bits_per_second(), rate.inbound_packets_per_second()},
          {rate.outbound_bits_per_second(), rate.outbound_packets_per_second()}};
}

proto::TwoWayRate to_proto(const TwoWayRate& rate) {
  proto::TwoWayRate message;
  message.set_inbound_bits_per_second(static_cast<float>(rate.inbound.bits_per_second));
  message.set_inbound_packets_per_second(static_cast<float>(rate.inbound.packets_per_second));
  message.set_outbound_bits_per_second(static_cast<float>(rate.outbound.bits_per_second));
  message.set_outbound_packets_per_second(static_cast<float>(rate.outbound.packets_per_second));
  return message;
}

TwoWayRate make_commitment(const proto::Rate& inbound, const proto::Rate& outbound) {
  TwoWayRate rate{to_traffic_rate(inbound), to_traffic_rate(outbound)};
  auto& [bits, packets] = rate.outbound;
  if (bits == 0) bits = rate.inbound.bits_per_second;
  if (packets == 0) {
    const double ratio = inbound.bits_per_second() == 0 ? 1 : bits / rate.inbound.bits_per_second;
    packets = std::ceil(ratio * rate.inbound.packets_per_second);
  }
  return rate;
}

}  // namespace ipsecgw
