#include "data_plane/dpdk/frame_parser.h"

#include <gmock/gmock.h>

#include "data_plane/dpdk/testing/memory_ports.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

class FrameParserTest : public testing::TestWithParam<const char*> {
 protected:
  bool parse_frame(Bytes& frame) {
    return parse_plain_packet(frame, MemoryPorts::port_mac, packet_);
  }

  const Endpoint destination_ = make_endpoint(GetParam());
  const Endpoint source_{destination_.address.fill_host_bits(24, true), 1234};
  const Bytes payload_ = make_payload(3);
  Bytes frame_ = make_udp_frame(source_, destination_, payload_);
  PlainPacket packet_;
};

INSTANTIATE_TEST_SUITE_P(Families, FrameParserTest,
                         testing::Values("192.0.2.1:4500", "[2001:db8::1]:4500"));

TEST_P(FrameParserTest, IgnoresPaddingAndDetectsACorruptPayload) {
  frame_.resize(frame_.size() + 20, 0xee);

  ASSERT_TRUE(parse_frame(frame_));
  EXPECT_EQ(packet_.get_source(), source_);
  EXPECT_TRUE(packet_.has_destination(destination_.address));
  EXPECT_FALSE(packet_.has_destination(source_.address));
  EXPECT_THAT(payload_, testing::ElementsAreArray(packet_.get_payload()));
  EXPECT_TRUE(has_valid_checksum(packet_));
  packet_.get_payload()[2] ^= 1U;
  EXPECT_FALSE(has_valid_checksum(packet_));
}

TEST_P(FrameParserTest, RefusesEveryTruncationAndAnotherMacAddress) {
  for (auto end = frame_.begin(); end != frame_.end(); ++end) {
    Bytes truncated(frame_.begin(), end);
    EXPECT_FALSE(parse_frame(truncated)) << "size=" << truncated.size();
  }
  frame_[5] ^= 1U;
  EXPECT_FALSE(parse_frame(frame_));
}

TEST_P(FrameParserTest, TellsRawEspFromUdpWithPortZero) {
  Bytes esp = make_port_frame(
      make_ip_packet({source_.address, destination_.address, ip_protocol_esp}, make_payload(8)));
  Bytes udp = make_udp_frame({source_.address, 0}, destination_, payload_);

  ASSERT_TRUE(parse_frame(esp));
  EXPECT_EQ(packet_.destination_port, raw_esp_port);
  EXPECT_EQ(packet_.get_payload().size(), 8);
  EXPECT_FALSE(parse_frame(udp));
}

TEST_P(FrameParserTest, RefusesAFirstFragment) {
  const MutableByteSpan header = std::span(frame_).subspan(frame_ip_offset, ipv4_header_size);
  if (destination_.address.is_ipv4()) {
    write_big_endian(&header[ipv4_fragment_field_offset], ipv4_more_fragments_flag);
    write_checksum(header, ipv4_checksum_offset);
  } else {
    header[offsetof(ip6_hdr, ip6_nxt)] = IPPROTO_FRAGMENT;
  }

  EXPECT_FALSE(parse_frame(frame_));
  EXPECT_TRUE(has_ip_destination(frame_, destination_.address));
}

}  // namespace
}  // namespace ipsecgw
