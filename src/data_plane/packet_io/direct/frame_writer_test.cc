#include "data_plane/packet_io/direct/frame_writer.h"

#include <gtest/gtest.h>

#include <random>

#include "shared/packet/datagram.h"
#include "shared/packet/frame_template.h"

namespace ipsecgw {
namespace {

TEST(FrameWriterTest, WritesTheSameFramesAsTemplates) {
  std::mt19937 engine(1);
  const auto generate_bytes = [&](std::size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(engine()); });
    return bytes;
  };
  int frame_count = 0;
  for (int count = 0; count < 5000; ++count) {
    const std::size_t address_size = engine() % 2 == 0 ? 4 : 16;
    const bool is_udp = engine() % 4 != 0;
    const auto generate_endpoint = [&] {
      return Endpoint{IpAddress::from_bytes(generate_bytes(address_size)).value(),
                      is_udp ? static_cast<std::uint16_t>(engine() | 1U) : raw_esp_port};
    };
    EdgeHeader header{generate_endpoint(), generate_endpoint(), static_cast<std::uint8_t>(engine()),
                      engine() % 2 == 0};
    const EthernetLink link{{{2, 3, 4, 5, 6, 7}}, {{8, 9, 10, 11, 12, 13}}, 1500};
    auto packet_id = static_cast<std::uint32_t>(engine());
    std::uint32_t expected_packet_id = packet_id;
    const FrameTemplate frame_template(
        header, {link.destination_mac, link.source_mac, 1, 1500, UINT16_MAX, &packet_id});
    const auto port_bits = static_cast<std::uint16_t>(is_udp ? engine() : 0);
    header.source.port |= port_bits;

    Bytes buffer = generate_bytes(FrameTemplate::max_size + 1 + engine() % 1500);
    const MutableByteSpan payload = MutableByteSpan(buffer).subspan(FrameTemplate::max_size);
    std::vector<Bytes> expected_frames;
    FrameWriter().write_datagram(header, payload, link, expected_packet_id, [&](const auto& frame) {
      expected_frames.emplace_back(frame.bytes.begin() + sizeof(OffloadHeader), frame.bytes.end());
    });
    ASSERT_EQ(frame_template.can_carry(payload.size()), expected_frames.size() == 1);
    if (expected_frames.size() != 1) continue;
    Frame frame;
    frame_template.write_frame(payload, {header.ds_field, header.allows_fragmentation, port_bits},
                               frame);
    ASSERT_EQ(Bytes(frame.data, frame.data + frame.size), expected_frames[0]);
    ASSERT_EQ(packet_id, expected_packet_id);
    ++frame_count;
  }
  EXPECT_GT(frame_count, 4000);
}

}  // namespace
}  // namespace ipsecgw
