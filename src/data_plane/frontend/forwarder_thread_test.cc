#include "data_plane/frontend/forwarder_thread.h"

#include <gmock/gmock.h>

#include "data_plane/steering/testing/steering_messages.h"
#include "shared/rpc/testing/loopback.h"

namespace ipsecgw {
namespace {

class ForwarderThreadTest : public testing::Test {
 protected:
  // Makes the front end a member of an empty cluster, and returns the result of opening the edge.
  Expected<void> join_cluster() {
    proto::ControlMessage message;
    proto::SteeringUpdate& update = *message.mutable_steering_update();
    update.set_sequence_number(1);
    update.set_is_complete(true);
    update.set_is_member(true);
    forwarder_->post_message({}, message);
    EXPECT_TRUE(run_until(loop_, [this] { return edge_result_.has_value(); }));
    return edge_result_.value();
  }

  void echo_ike_datagrams(const ForwarderEvents& events) {
    has_events_ = true;
    for (const proto::IkeDatagram& datagram : events.ike_datagrams) {
      proto::ControlMessage message;
      *message.mutable_ike_datagram() = datagram;
      forwarder_->post_message({}, message);
    }
  }

  const IpAddress address_ = generate_loopback_address();
  const FrontendConfig config_{
      .address = address_, .edge = {{address_, 10'500}, {address_, 14'500}, {address_, 14'789}}};
  AsioEventLoop loop_;
  DropCounters drops_;
  bool has_events_ = false;
  std::optional<Expected<void>> edge_result_;
  std::unique_ptr<ForwarderThread> forwarder_ =
      ForwarderThread::start(
          loop_, config_, {1, 1}, /*cpu_share=*/1,
          {.handle_events = std::bind_front(&ForwarderThreadTest::echo_ike_datagrams, this),
           .handle_edge_opened = [this](const auto& result) { edge_result_ = result; }})
          .value();
};

TEST_F(ForwarderThreadTest, BindsTheEdgeOnlyAfterJoiningAndReportsAConflict) {
  ASSERT_TRUE(run_until(loop_, [this] { return has_events_; }));
  const auto other_socket = UdpSocket::open({config_.edge.nat_t_endpoint}, drops_);
  ASSERT_TRUE(other_socket);

  const Expected<void> result = join_cluster();

  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr(config_.edge.nat_t_endpoint.to_string()));
}

TEST_F(ForwarderThreadTest, RelaysIkeThroughTheEventLoopOnBothPorts) {
  ASSERT_TRUE(join_cluster());
  const auto peer = UdpSocket::open({.local_endpoint = {address_}}, drops_).value();
  const Bytes request(32);

  for (const Endpoint& endpoint : {config_.edge.ike_endpoint, config_.edge.nat_t_endpoint}) {
    peer->send_datagram(endpoint, request);

    std::span<const ReceivedDatagram> replies;
    ASSERT_TRUE(run_until(loop_, [&] {
      replies = peer->receive_batch().datagrams;
      return !replies.empty();
    }));
    EXPECT_EQ(replies[0].source, endpoint);
    EXPECT_TRUE(std::ranges::equal(replies[0].payload, request));
  }
}

}  // namespace
}  // namespace ipsecgw
