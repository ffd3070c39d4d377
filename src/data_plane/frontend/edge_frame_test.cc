#include "data_plane/frontend/edge_frame.h"

#include <gtest/gtest.h>

#include "shared/packet/checksum.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

Endpoint parse_endpoint(std::string_view text) { return Endpoint::parse(text).value(); }

Bytes make_frame(const Endpoint& source, const Endpoint& destination) {
  const EdgeFrameWriter writer({}, source);
  const OutgoingDatagram datagram{destination, as_byte_span("header,"), as_byte_span("payload")};
  Bytes frame(writer.get_frame_size(datagram));
  writer.write_frame({}, datagram, frame);
  return frame;
}

TEST(EdgeFrameTest, ParsesWrittenFrameWithEthernetPadding) {
  for (const auto& [source_address, destination_address] :
       {std::pair{"192.0.2.2", "192.0.2.1"}, {"2001:db8::2", "2001:db8::1"}}) {
    for (const std::uint16_t port : {raw_esp_port, std::uint16_t{4789}}) {
      const Endpoint source{IpAddress::parse(source_address).value(), port};
      const Endpoint destination{IpAddress::parse(destination_address).value(), port};
      Bytes frame = make_frame(source, destination);
      frame.resize(frame.size() + 10, 0xaa);

      ReceivedDatagram datagram;
      ASSERT_TRUE(parse_edge_frame(frame, {destination.address, 4789}, datagram));
      EXPECT_EQ(datagram.source, source);
      EXPECT_EQ(datagram.destination, destination);
      EXPECT_EQ(as_string_view(datagram.payload), "header,payload");
    }
  }
}

TEST(EdgeFrameTest, FragmentablePacketHasAnIdAndNoDf) {
  const Endpoint endpoint = parse_endpoint("192.0.2.1:4500");
  const EdgeFrameWriter writer({}, endpoint);
  const OutgoingDatagram datagram{.destination = endpoint, .allows_fragmentation = true};
  Bytes frame(writer.get_frame_size(datagram));
  writer.write_frame({}, datagram, frame, /*fragment_id=*/0xabcd);
  EXPECT_EQ(read_big_endian<std::uint32_t>(&frame[ethernet_header_size + 4]), 0xabcd'0000);
  ReceivedDatagram received;
  EXPECT_TRUE(parse_edge_frame(frame, {}, received));
}

TEST(EdgeFrameTest, AcceptsVxlanOverIpv6WithZeroChecksum) {
  const Endpoint endpoint = parse_endpoint("[2001:db8::1]:4789");
  Bytes frame = make_frame(endpoint, endpoint);
  write_big_endian<std::uint16_t>(
      &frame[ethernet_header_size + ipv6_header_size + udp_checksum_offset], 0);
  ReceivedDatagram datagram;
  EXPECT_TRUE(parse_edge_frame(frame, endpoint, datagram));
}

TEST(EdgeFrameTest, RejectsEveryTruncation) {
  const Bytes frame = make_frame(parse_endpoint("192.0.2.2:1"), parse_endpoint("192.0.2.1:4500"));
  for (auto end = frame.begin(); end != frame.end(); ++end) {
    Bytes prefix(frame.begin(), end);
    ReceivedDatagram datagram;
    EXPECT_FALSE(parse_edge_frame(prefix, {}, datagram)) << "size=" << prefix.size();
  }
}

TEST(EdgeFrameTest, RejectsCorruptedIpv4HeaderAndVxlanPayload) {
  for (const auto& [text, offset] :
       {std::pair{"192.0.2.1:4789", ipv4_header_size - 5},
        {"[2001:db8::1]:4789", ipv6_header_size + udp_header_size + 4}}) {
    const Endpoint endpoint = parse_endpoint(text);
    Bytes frame = make_frame(endpoint, endpoint);
    frame[ethernet_header_size + offset] ^= 1U;

    ReceivedDatagram datagram;
    const auto result = parse_edge_frame(frame, endpoint, datagram);
    ASSERT_FALSE(result) << text;
    EXPECT_EQ(result.error(), DropReason::invalid_checksum);
  }
}

}  // namespace
}  // namespace ipsecgw
