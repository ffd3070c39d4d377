#include "shared/capacity/tunnel_traffic.h"

#include <algorithm>

namespace ipsecgw {

void add_traffic(proto::TunnelTraffic& total, const proto::TunnelTraffic& increment) {
  total.set_inbound_packets(total.inbound_packets() + increment.inbound_packets());
  total.set_inbound_bytes(total.inbound_bytes() + increment.inbound_bytes());
  total.set_outbound_packets(total.outbound_packets() + increment.outbound_packets());
  total.set_outbound_bytes(total.outbound_bytes() + increment.outbound_bytes());
  for (const proto::DropCount& drop : increment.drops()) {
    auto& drops = *total.mutable_drops();
    const auto match = std::find_if(drops.begin(), drops.end(), [&](const proto::DropCount& other) {
      return other.reason() == drop.reason();
    });
    if (match == drops.end()) {
      *drops.Add() = drop;
    } else {
      match->set_packet_count(match->packet_count() + drop.packet_count());
    }
  }
}

}  // namespace ipsecgw
