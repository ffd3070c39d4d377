#include "data_plane/rate_control/tunnel_meters.h"

namespace ipsecgw {
namespace {

// As multiples of the committed packet rate. A tunnel keeps its commitment while forgeries from its
// peer's address arrive at that rate. Other addresses need only let a peer that has moved through.
constexpr double peer_failure_factor = 1.25;
constexpr double other_failure_factor = 0.1;
// Added to both, in packets per second, so that a slow tunnel's bucket holds several packets.
constexpr double base_failure_budget = 20;

constexpr std::array inbound_classes{proto::TRAFFIC_CLASS_FROM_PEER,
                                     proto::TRAFFIC_CLASS_FROM_OTHER_ADDRESS};

}  // namespace

void TunnelMeters::set_rates(const TrafficRate& committed_rate, double peak_bits_per_second) {
  commitment = committed_rate;
  for (DirectionMeters* direction : {&inbound, &outbound}) {
    direction->committed.set_rate(committed_rate);
    direction->peak.set_rate({.bits_per_second = peak_bits_per_second});
  }
  for (const proto::TrafficClass traffic_class : inbound_classes) {
    classes[traffic_class].failure_budget.set_rate(
        {.packets_per_second = get_failure_budget(traffic_class)});
  }
}

double TunnelMeters::get_failure_budget(proto::TrafficClass traffic_class) const {
  if (traffic_class == proto::TRAFFIC_CLASS_OUTBOUND) return 0;
  const double factor =
      traffic_class == proto::TRAFFIC_CLASS_FROM_PEER ? peer_failure_factor : other_failure_factor;
  return base_failure_budget + factor * commitment.packets_per_second;
}

TrafficCount TunnelMeters::get_forwarded_count(proto::TrafficClass traffic_class) const {
  if (traffic_class == proto::TRAFFIC_CLASS_OUTBOUND) {
    return outbound.offered - classes[traffic_class].shed;
  }
  return inbound.offered - classes[inbound_classes[0]].shed - classes[inbound_classes[1]].shed;
}

}  // namespace ipsecgw
