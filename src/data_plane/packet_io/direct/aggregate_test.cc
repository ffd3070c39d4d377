#include "data_plane/packet_io/direct/aggregate.h"

#include <gtest/gtest.h>

#include "data_plane/packet_io/link/steered_format.h"
#include "shared/packet/tcp_header.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

std::size_t count_steered_packets(SteeredKind kind, const Bytes& payload,
                                  std::uint16_t segment_size) {
  const Endpoint endpoint = make_endpoint("192.0.2.1:1");
  Bytes bytes =
      make_steered_datagram({.kind = kind, .source = endpoint, .destination = endpoint}, payload);
  return count_packets(
      std::array{ReceivedDatagram{.payload = bytes, .segment_size = segment_size}});
}

TEST(AggregateTest, CountsEachDatagram) {
  EXPECT_EQ(count_steered_packets(steered_kind_esp, Bytes(300), 0), 1U);
  EXPECT_EQ(count_steered_packets(steered_kind_esp, Bytes(300), 100), 3U);
  EXPECT_EQ(count_steered_packets(steered_kind_tenant_aggregate, Bytes(301), 100), 4U);
}

TEST(AggregateTest, CountsTcpSegmentsWithoutTheirCommonHeaders) {
  Bytes segment(min_tcp_header_size + 3000);
  segment[12] = 0x50;  // A data offset of five words.
  const IpAddress address = make_address("10.0.0.1");
  const Bytes packet = make_ip_packet(
      {.source = address, .destination = address, .protocol = ip_protocol_tcp}, segment);
  EXPECT_EQ(count_steered_packets(steered_kind_tenant_aggregate,
                                  make_vxlan_datagram({.vni = 1}, packet), 1000),
            3U);
}

}  // namespace
}  // namespace ipsecgw
