// The frames on the outside links of the bypass benchmark. All carry IPv4 without options.
#pragma once

#include <optional>

#include "shared/packet/ip_packet.h"

namespace ipsecgw::bench {

inline constexpr std::size_t frame_ip_offset = 14;
inline constexpr std::size_t frame_udp_offset = frame_ip_offset + ipv4_header_size;
inline constexpr std::size_t frame_payload_offset = frame_udp_offset + udp_header_size;

struct LinkAddresses {
  MacAddress gateway_mac;  // Each is the same on all outside links.
  MacAddress router_mac;
};

// Each writes the headers of a frame to the gateway. frame spans the whole frame.
void write_ethernet_header(MutableByteSpan frame, const LinkAddresses& addresses);
void write_udp_frame_headers(MutableByteSpan frame, const LinkAddresses& addresses,
                             const Endpoint& source, const Endpoint& destination);

// Returns nullopt unless frame has a complete IPv4 packet for the router.
[[nodiscard]] std::optional<IpPacketInfo> parse_frame(ByteSpan frame,
                                                      const LinkAddresses& addresses);

// Whether a frame for the peers is ESP, with or without UDP, and not IKE or a NAT keepalive.
[[nodiscard]] bool is_esp_frame(ByteSpan frame);

}  // namespace ipsecgw::bench
