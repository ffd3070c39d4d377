// Short ways to write addresses and packets in tests. Invalid text aborts the test.
#pragma once

#include "shared/common/testing/hex.h"
#include "shared/packet/ip_packet.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {

[[nodiscard]] IpAddress make_address(std::string_view text);
[[nodiscard]] IpPrefix make_prefix(std::string_view text);
[[nodiscard]] Endpoint make_endpoint(std::string_view text);

// Returns size pseudorandom bytes.
[[nodiscard]] Bytes make_payload(std::size_t size, std::uint64_t seed = 0);

[[nodiscard]] Bytes make_ip_packet(const IpHeader& header, ByteSpan payload);
// source and destination are endpoints.
[[nodiscard]] Bytes make_udp_packet(std::string_view source, std::string_view destination,
                                    std::size_t payload_size = 32);
[[nodiscard]] Bytes make_vxlan_datagram(const VxlanHeaders& headers, ByteSpan packet);

}  // namespace ipsecgw
