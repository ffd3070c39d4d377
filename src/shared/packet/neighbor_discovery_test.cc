#include "shared/packet/neighbor_discovery.h"

#include <gtest/gtest.h>

#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

constexpr MacAddress gateway_mac{{2, 0, 0, 0, 0, 1}};
constexpr MacAddress router_mac{{2, 0, 0, 0, 0, 2}};

// Scapy built these packets. 10.2.0.2 asks for 10.2.0.1, and fe80::2 for fe80::1.
constexpr std::string_view arp_request =
    "00010800 06040001 02000000 00020a02 00020000 00000000 0a020001";
constexpr std::string_view arp_reply =
    "00010800 06040002 02000000 00010a02 00010200 00000002 0a020002";
constexpr std::string_view solicitation =
    "60000000 00183aff fe800000 00000000 00000000 00000002 ff020000 00000000 00000001 ff000001 "
    "87007da2 00000000 fe800000 00000000 00000000 00000001";
constexpr std::string_view advertisement =
    "60000000 00203aff fe800000 00000000 00000000 00000001 fe800000 00000000 00000000 00000002 "
    "8800981b e0000000 fe800000 00000000 00000000 00000001 02010200 00000001";

std::optional<NeighborRequest> parse_request(EtherType ether_type, ByteSpan packet) {
  return parse_neighbor_request({.vni = 7, .source_mac = router_mac, .ether_type = ether_type},
                                packet);
}

TEST(NeighborDiscoveryTest, AnswersWholeRequestsOnly) {
  for (const auto& [ether_type, request_hex, reply_hex] :
       {std::tuple(EtherType::arp, arp_request, arp_reply),
        std::tuple(EtherType::ipv6, solicitation, advertisement)}) {
    const Bytes request = decode_hex(request_hex);
    const Bytes reply = decode_hex(reply_hex);

    EXPECT_EQ(build_neighbor_reply(parse_request(ether_type, request).value(), gateway_mac),
              make_vxlan_datagram({7, router_mac, gateway_mac, ether_type}, reply));
    EXPECT_FALSE(parse_request(ether_type, reply));
    EXPECT_FALSE(parse_request(ether_type, ByteSpan(request).first(request.size() - 1)));
  }
}

TEST(NeighborDiscoveryTest, IgnoresAnnouncementsAndDuplicateAddressProbes) {
  Bytes announcement = decode_hex(arp_request);
  announcement.back() = 2;
  Bytes probe = decode_hex(solicitation);
  std::fill_n(&probe[8], IpAddress::ipv6_size, 0);

  EXPECT_FALSE(parse_request(EtherType::arp, announcement));
  EXPECT_FALSE(parse_request(EtherType::ipv6, probe));
}

}  // namespace
}  // namespace ipsecgw
