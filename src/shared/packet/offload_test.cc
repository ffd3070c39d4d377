#include "shared/packet/offload.h"

#include <gtest/gtest.h>

#include "shared/packet/checksum.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

constexpr std::string_view tcp_header = "00010002 fffffff0 00000000 6099ffff 00000000 01010101";

class OffloadTest : public testing::TestWithParam<std::string_view> {
 protected:
  // Returns a packet of total_size bytes as the kernel passes it to a network card.
  static Bytes make_offloaded_packet(std::uint8_t protocol, std::size_t total_size) {
    const IpAddress address = make_address(GetParam());
    Bytes message = make_payload(total_size - get_ip_header_size(address.get_family()));
    std::ranges::copy(decode_hex(tcp_header), message.begin());
    write_big_endian(
        &message[protocol == ip_protocol_tcp ? tcp_checksum_offset : udp_checksum_offset],
        sum_pseudo_header(address, address, protocol, message.size()));
    return make_ip_packet({address, address, protocol}, message);
  }

  static bool has_valid_checksums(ByteSpan packet) {
    const IpPacketInfo info = parse_ip_packet(packet).value();
    const ByteSpan message = packet.subspan(info.header_size);
    return info.total_size == packet.size() &&
           (!info.source.is_ipv4() || sum_words(packet.first(info.header_size)) == 0xffff) &&
           sum_words(message, sum_pseudo_header(info.source, info.destination, info.protocol,
                                                message.size())) == 0xffff;
  }
};

TEST_P(OffloadTest, CompletesOnlyIncompleteChecksums) {
  for (Bytes packet : {make_offloaded_packet(ip_protocol_tcp, segmented_packet_size),
                       make_offloaded_packet(ip_protocol_udp, 2001)}) {
    const IpPacketInfo info = parse_ip_packet(packet).value();
    ASSERT_EQ(detect_offload(packet, info), PendingOffload::checksum);

    complete_checksum(packet, info);

    EXPECT_TRUE(has_valid_checksums(packet));
    ++packet.back();  // A corrupted packet keeps its wrong checksum.
    EXPECT_EQ(detect_offload(packet, info), PendingOffload::none);
  }
}

TEST_P(OffloadTest, SegmentsATcpAggregate) {
  const Bytes aggregate = make_offloaded_packet(ip_protocol_tcp, 3001);
  const IpPacketInfo info = parse_ip_packet(aggregate).value();
  ASSERT_EQ(detect_offload(aggregate, info), PendingOffload::tcp_segmentation);

  std::vector<Bytes> packets;
  segment_tcp_packet(aggregate, info,
                     [&](std::size_t size) { return MutableByteSpan(packets.emplace_back(size)); });

  Bytes data;
  Bytes flags;
  for (const Bytes& packet : packets) {
    EXPECT_LE(packet.size(), segmented_packet_size);
    EXPECT_TRUE(has_valid_checksums(packet));
    const ByteSpan segment = ByteSpan(packet).subspan(info.header_size);
    EXPECT_EQ(read_big_endian<std::uint32_t>(&segment[4]),
              static_cast<std::uint32_t>(0xfffffff0 + data.size()));
    flags.push_back(segment[13]);
    data.insert(data.end(), segment.begin() + 24, segment.end());
  }
  EXPECT_EQ(data, Bytes(aggregate.begin() + info.header_size + 24, aggregate.end()));
  EXPECT_EQ(flags, (Bytes{0x90, 0x10, 0x19}));  // CWR comes first, and PSH and FIN last.
}

TEST_P(OffloadTest, DoesNotSegmentWithAnInvalidTcpHeaderLength) {
  Bytes aggregate = make_offloaded_packet(ip_protocol_tcp, 3000);
  const IpPacketInfo info = parse_ip_packet(aggregate).value();
  aggregate[info.header_size + 12] = 0x40;

  EXPECT_EQ(detect_offload(aggregate, info), PendingOffload::checksum);
}

INSTANTIATE_TEST_SUITE_P(, OffloadTest, testing::Values("10.0.0.1", "2001:db8::1"));

}  // namespace
}  // namespace ipsecgw
