#include "shared/packet/plain_ipv4_packet.h"

#include <gtest/gtest.h>

#include <random>

#include "shared/packet/offload.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

TEST(PlainIpv4PacketTest, AgreesWithTheGeneralParser) {
  std::mt19937 engine(1);
  int plain_count = 0;
  int offload_count = 0;
  for (int count = 0; count < 20'000; ++count) {
    const IpHeader header{IpAddress::from_bytes(make_payload(4, engine())).value(),
                          IpAddress::from_bytes(make_payload(4, engine())).value(),
                          engine() % 2 == 0 ? ip_protocol_tcp : ip_protocol_udp};
    Bytes message = make_payload(engine() % 40, engine());
    const bool is_tcp = header.protocol == ip_protocol_tcp;
    const std::size_t checksum_offset = is_tcp ? tcp_checksum_offset : udp_checksum_offset;
    if (engine() % 4 == 0 && message.size() >= checksum_offset + 2) {
      write_big_endian(
          &message[checksum_offset],
          sum_pseudo_header(header.source, header.destination, header.protocol, message.size()));
    }
    Bytes input = make_ip_packet(header, message);
    input.resize(input.size() + engine() % 4 - 1);
    if (engine() % 2 == 0) input[engine() % 10] ^= static_cast<std::uint8_t>(1U << engine() % 8);

    const auto plain = PlainIpv4Packet::parse(input);
    const auto info = parse_ip_packet(input);
    ASSERT_EQ(plain.has_value(),
              info && info->header_size == ipv4_header_size && !info->is_fragment &&
                  info->protocol == header.protocol &&
                  info->total_size >= 20 + (is_tcp ? min_tcp_header_size : udp_header_size));
    if (!plain) continue;
    const ByteSpan packet = ByteSpan(input).first(info->total_size);
    EXPECT_EQ(plain->get_size(), packet.size());
    EXPECT_EQ(plain->get_source(), read_big_endian<std::uint32_t>(info->source.get_bytes().data()));
    EXPECT_EQ(plain->get_destination(),
              read_big_endian<std::uint32_t>(info->destination.get_bytes().data()));
    EXPECT_EQ(plain->get_ports(), std::uint32_t{info->source_port} << 16U | info->destination_port);
    EXPECT_EQ(plain->is_tcp_syn(), is_tcp_syn(packet, *info));
    EXPECT_EQ(plain->has_pending_offload(), detect_offload(packet, *info) != PendingOffload::none);
    ++plain_count;
    offload_count += plain->has_pending_offload() ? 1 : 0;
  }
  EXPECT_GT(plain_count, 5000);
  EXPECT_GT(offload_count, 1000);
}

}  // namespace
}  // namespace ipsecgw
