// Echo messages of ICMP (RFC 792) and ICMPv6 (RFC 4443).
#pragma once

#include "shared/packet/ip_packet.h"

namespace ipsecgw {

// Returns an IP packet with an echo request that has no data.
[[nodiscard]] Bytes build_echo_request(const IpAddress& source, const IpAddress& destination);

// Returns the IP packet that answers packet. It is empty unless packet is an unfragmented echo
// request with a valid checksum.
[[nodiscard]] Bytes build_echo_reply(ByteSpan packet, const IpPacketInfo& info);

}  // namespace ipsecgw
