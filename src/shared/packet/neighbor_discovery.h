// Address resolution inside VXLAN: ARP (RFC 826) and IPv6 neighbor solicitation (RFC 4861).
#pragma once

#include <optional>

#include "shared/packet/vxlan.h"

namespace ipsecgw {

struct NeighborRequest {
  Vni vni = 0;
  MacAddress requester_mac;
  IpAddress requester;
  IpAddress target;
};

// packet follows headers. Returns nullopt for any other packet, and for an announcement or a
// duplicate address probe, in which the sender names an address of its own.
[[nodiscard]] std::optional<NeighborRequest> parse_neighbor_request(const VxlanHeaders& headers,
                                                                    ByteSpan packet);

// Returns the VXLAN datagram that says that request.target is a router at target_mac.
[[nodiscard]] Bytes build_neighbor_reply(const NeighborRequest& request,
                                         const MacAddress& target_mac);

// Returns an ARP packet that asks for target and claims no address (RFC 5227, section 2.1.1).
[[nodiscard]] Bytes build_arp_probe(const MacAddress& sender_mac, const IpAddress& target);
// packet follows headers.
[[nodiscard]] bool is_arp_reply(const VxlanHeaders& headers, ByteSpan packet);

}  // namespace ipsecgw
