#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <numeric>

#include "control_plane/bgp/tcp_stream.h"

namespace ipsecgw::bgp {
namespace {

TcpSegment generate_segment(const Bytes& payload) {
  const bool is_ipv4 = *rc::gen::arbitrary<bool>();
  TcpSegment segment{
      .source = Endpoint::parse(is_ipv4 ? "169.254.0.2:40000" : "[fd00::2]:40000").value(),
      .destination = Endpoint::parse(is_ipv4 ? "169.254.0.1:179" : "[fd00::1]:179").value(),
      .sequence = *rc::gen::arbitrary<std::uint32_t>(),
      .is_syn = *rc::gen::arbitrary<bool>(),
      .is_fin = *rc::gen::arbitrary<bool>(),
      .is_reset = *rc::gen::arbitrary<bool>(),
      .window = *rc::gen::arbitrary<std::uint16_t>(),
      .payload = payload};
  if (*rc::gen::arbitrary<bool>()) segment.acknowledgement = *rc::gen::arbitrary<std::uint32_t>();
  if (*rc::gen::arbitrary<bool>()) segment.mss = *rc::gen::arbitrary<std::uint16_t>();
  if (*rc::gen::arbitrary<bool>()) segment.timestamps = {*rc::gen::arbitrary<std::uint32_t>(), 7};
  return segment;
}

TEST(TcpSegmentTest, BuiltPacketParsesToItsSegment) {
  EXPECT_TRUE(rc::check([](const Bytes& payload) {
    const TcpSegment expected = generate_segment(payload);
    const Bytes packet = build_tcp_packet(expected);

    const TcpSegment segment = parse_tcp_packet(packet).value();

    const auto get_fields = [](const TcpSegment& value) {
      return std::tuple(value.source, value.destination, value.sequence, value.acknowledgement,
                        value.is_syn, value.is_fin, value.is_reset, value.window, value.mss,
                        value.timestamps, as_string_view(value.payload));
    };
    const bool is_equal = get_fields(segment) == get_fields(expected);
    RC_ASSERT(is_equal);
  }));
}

TEST(TcpSegmentTest, FlippedBitOrTruncationIsRefused) {
  EXPECT_TRUE(rc::check([](const Bytes& payload) {
    Bytes packet = build_tcp_packet(generate_segment(payload));
    const std::size_t offset =
        packet.size() - *rc::gen::inRange<std::size_t>(1, 21 + payload.size());

    RC_ASSERT(!parse_tcp_packet(ByteSpan(packet).first(offset)).has_value());
    packet[offset] ^= static_cast<std::uint8_t>(1U << *rc::gen::inRange(0U, 8U));
    RC_ASSERT(!parse_tcp_packet(packet).has_value());
  }));
}

TEST(TcpReceiverTest, OverlappingSegmentsInAnyOrderYieldTheStream) {
  EXPECT_TRUE(rc::check([] {
    const std::uint32_t start_sequence = 0U - *rc::gen::inRange(0U, 400U);
    Bytes stream(200);
    std::iota(stream.begin(), stream.end(), 0);
    std::vector<bool> is_sent(stream.size() + 1);
    TcpReceiver receiver(start_sequence);
    Bytes delivered;
    for (int count = 0; count < 40; ++count) {
      const auto offset = *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, stream.size()));
      const std::size_t size =
          std::min(*rc::gen::inRange<std::size_t>(0, 60), stream.size() - offset);
      receiver.add_segment({.sequence = advance_sequence(start_sequence, offset),
                            .payload = ByteSpan(stream).subspan(offset, size)});
      std::fill_n(is_sent.begin() + static_cast<std::ptrdiff_t>(offset), size, true);
      std::ranges::copy(receiver.get_input(), std::back_inserter(delivered));
      receiver.advance_window(receiver.get_end_sequence());
      const auto expected_size = std::find(is_sent.begin(), is_sent.end(), false) - is_sent.begin();
      RC_ASSERT(delivered == Bytes(stream.begin(), stream.begin() + expected_size));
    }
  }));
}

TEST(TcpReceiverTest, BytesBeyondTheWindowAreIgnored) {
  TcpReceiver receiver;
  receiver.add_segment({.payload = Bytes(2 * TcpReceiver::window_size)});

  EXPECT_EQ(receiver.get_input().size(), TcpReceiver::window_size);
}

TEST(TcpSenderTest, ZeroWindowIsProbedWithOneByteAfterTheTimeout) {
  TcpSender sender(100);
  sender.handle_acknowledgement(100, /*window=*/0);
  std::vector<std::size_t> sizes;
  const auto send_at = [&](TimePoint time) {
    sender.send_segments(Bytes(2500), 1000, time,
                         [&](std::uint32_t, ByteSpan payload) { sizes.push_back(payload.size()); });
  };

  send_at(TimePoint());
  send_at(sender.get_deadline());
  sender.handle_acknowledgement(100, /*window=*/2200);
  send_at(sender.get_deadline());

  EXPECT_EQ(sizes, (std::vector<std::size_t>{1, 1000, 1000, 200}));
}

}  // namespace
}  // namespace ipsecgw::bgp
