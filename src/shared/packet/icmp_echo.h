// Echo messages of ICMP (RFC 792) and ICMPv6 (RFC 4443).
#pragma once

#include "shared/packet/ip_packet.h"

namespace ipsecgw {

struct EchoBody {
  std::uint16_t identifier = 0;
  std::uint16_t sequence_number = 0;
  ByteSpan data;
};

// Returns an IP packet.
[[nodiscard]] Bytes build_echo_request(const IpAddress& source, const IpAddress& destination,
                                       const EchoBody& body = {});

// Returns the IP packet that answers packet. It is empty unless packet is an unfragmented echo
// request with a valid checksum.
[[nodiscard]] Bytes build_echo_reply(ByteSpan packet, const IpPacketInfo& info);

}  // namespace ipsecgw
