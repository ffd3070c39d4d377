#include "data_plane/node/bgp_responder.h"

#include <gtest/gtest.h>

#include "shared/packet/tcp_segment.h"

namespace ipsecgw {
namespace {

// The device's KEEPALIVE is two echoes ahead of the record, and has had no answer for the timeout.
class BgpResponderTest : public testing::Test {
 protected:
  BgpResponderTest() {
    proto::BgpPosition position;
    position.set_receive_sequence(1000);
    position.set_send_sequence(0U - 19);
    position.set_peer_port(40'000);
    responder_.set_position(position);
    EXPECT_TRUE(answer_segment(keepalive_).empty());
    current_time_ += BgpResponder::controller_timeout;
  }

  Bytes answer_segment(const TcpSegment& segment) {
    return responder_.answer_packet(build_tcp_packet(segment), current_time_);
  }

  const TcpSegment keepalive_{.source = Endpoint::parse("169.254.0.2:40000").value(),
                              .destination = Endpoint::parse("169.254.0.1:179").value(),
                              .sequence = 1038,
                              .acknowledgement = 19,
                              .window = 1000,
                              .timestamps = {{7, 8}},
                              .payload = bgp_keepalive};
  BgpResponder responder_;
  TimePoint current_time_;
};

TEST_F(BgpResponderTest, EchoesUntilAControllerSends) {
  const Bytes packet = answer_segment(keepalive_);
  const TcpSegment echo = parse_tcp_packet(packet).value();
  EXPECT_EQ(echo.destination, keepalive_.source);
  EXPECT_EQ(echo.sequence, 19U);
  EXPECT_EQ(echo.acknowledgement, 1057U);
  EXPECT_EQ(echo.timestamps, (TcpTimestamps{8, 7}));
  EXPECT_TRUE(std::ranges::equal(echo.payload, bgp_keepalive));

  responder_.record_controller_packet(1);

  EXPECT_TRUE(answer_segment(keepalive_).empty());
}

TEST_F(BgpResponderTest, AcknowledgesNothingThatTheRecordLacks) {
  std::array update = bgp_keepalive;
  update.back() = 2;
  std::vector segments(5, keepalive_);
  segments[0].sequence += 38;  // It follows an UPDATE.
  segments[1].acknowledgement = 0;
  segments[2].payload = update;
  segments[3].source.port = 40'001;
  segments[4].window = 18;

  for (const TcpSegment& segment : segments) EXPECT_TRUE(answer_segment(segment).empty());
}

}  // namespace
}  // namespace ipsecgw
