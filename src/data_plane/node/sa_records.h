// What the fast path knows about one direction of an SA, flattened into adjacent cache lines. A
// record holds no state of its own: RecordCache derives it from the tunnel, at any time.
#pragma once

#include "shared/packet/address_range.h"
#include "shared/packet/frame_template.h"
#include "shared/packet/plain_ipv4_packet.h"
#include "shared/packet/route_table.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {

struct HostedTunnel;
struct TenantMeters;

struct SaRecord {
  // Whether every rule on addresses, protocols and ports is known to admit packet. Other packets
  // must pass those rules one by one.
  [[nodiscard]] bool covers_packet(const PlainIpv4Packet& packet) const {
    return sources.contains(packet.get_source()) &&
           destinations.contains(packet.get_destination()) && !packet.is_tcp_syn();
  }

  HostedTunnel* tunnel = nullptr;
  NetworkUid network_uid = 0;
  Ipv4Range sources;
  Ipv4Range destinations;
  std::uint32_t generation = 0;      // Zero if the record is outdated.
  std::uint16_t max_inner_size = 0;  // No MTU is below it.
};

struct alignas(64) InboundRecord : SaRecord {
  // Except for tenant, these are for the packets that the record covers.
  std::array<std::uint8_t, vxlan_headers_size> vxlan_headers{};
  const TenantMeters* tenant = nullptr;
  FrameTemplate frame_template;
  const NextHop* next_hop = nullptr;
};

struct alignas(64) OutboundRecord : SaRecord {
  std::optional<IpAddress> only_vtep;
  Vni vni = 0;
  const TenantMeters* tenant = nullptr;
  FrameTemplate frame_template;
};

}  // namespace ipsecgw
