#include "control_plane/controller/tie_breaker_socket.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "control_plane/membership/node_directives.h"
#include "control_plane/store/testing/test_controller.h"
#include "proto/control.pb.h"
#include "shared/common/asio_event_loop.h"
#include "shared/ledger/ledger_message.h"
#include "shared/ledger/transfer_relay.h"
#include "shared/ledger/witness_rule.h"

namespace ipsecgw {
namespace {

// A node's end of the ledger, on a loopback socket. The controller's loop stops at the
// tie-breaker's first status, as if it were busy from then on.
class TieBreakerSocketTest : public testing::Test, public DatagramOutput {
 protected:
  using Udp = boost::asio::ip::udp;

  TieBreakerSocketTest() {
    controller_.transport->set_message_handler(
        [this](const Member& /*sender*/, const auto& message) {
          address_ = to_node_address(message.tie_breaker_status().candidate().witness());
          loop_.stop();
        });
    const std::array endpoints{Endpoint{loopback_, 0}};
    tie_breaker_ = start_tie_breaker(controller_.context, endpoints, 300ms).value();
    loop_.run();
    proto::NodeDirective directive;
    set_ledger_keys(controller_.master_key, directive);
    channel_.emplace(node_, as_byte_span(directive.ledger_key()), buffer_.size(), random_, *this);
  }

  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    for (const OutgoingDatagram& datagram : datagrams) {
      socket_.send_to(boost::asio::buffer(datagram.payload.data(), datagram.payload.size()),
                      {boost::asio::ip::address_v4::loopback(), datagram.destination.port});
    }
  }

  // Returns nullopt if no valid answer arrives.
  std::optional<NodeMessage> exchange_message(NodeMessageKind kind, ByteSpan payload) {
    channel_->queue_message(kind, address_, payload);
    channel_->flush_messages();
    pollfd descriptor{.fd = socket_.native_handle(), .events = POLLIN, .revents = 0};
    if (poll(&descriptor, 1, /*timeout=*/30'000) != 1) return std::nullopt;
    const std::size_t size = socket_.receive(boost::asio::buffer(buffer_));
    const auto message = channel_->open_datagram({.payload = MutableByteSpan(buffer_).first(size)});
    return message ? std::optional(*message) : std::nullopt;
  }

  const IpAddress loopback_ = IpAddress::parse("127.0.0.1").value();
  const IncarnationId node_{1, 2};
  AsioEventLoop loop_;
  MemoryStore store_;
  MemoryNetwork network_;
  TestController controller_{loop_, store_, network_, /*seed=*/1};
  std::shared_ptr<void> tie_breaker_;
  NodeAddress address_;
  SecureRandom random_;
  Udp::socket socket_{loop_.get_io_context(), {boost::asio::ip::address_v4::loopback(), 0}};
  Bytes buffer_ = Bytes(9000);
  std::optional<NodeChannel> channel_;
};

TEST_F(TieBreakerSocketTest, AnswersAnUpdateWhileTheControllerIsBusy) {
  std::array<std::uint8_t, UpdateHeader::encoded_size> update{};
  write_update_header({.worker = {OwnerId{3, 4}, 0}, .plan_version = 1}, update);

  const auto answer = exchange_message(NodeMessageKind::ledger_update, update);

  ASSERT_TRUE(answer.has_value());
  EXPECT_EQ(answer->kind, NodeMessageKind::ledger_acknowledgement);
}

TEST_F(TieBreakerSocketTest, RelaysClaimsThatFillAJumboFrame) {
  const NodeAddress witness{node_, {loopback_, socket_.local_endpoint().port()}};
  const Bytes claims(channel_->get_max_payload_size() - relay_header_size);

  const auto answer =
      exchange_message(NodeMessageKind::claim_to_relay, add_relay_header(witness, claims));

  ASSERT_TRUE(answer.has_value());
  EXPECT_EQ(answer->kind, NodeMessageKind::claim_from_relay);
  EXPECT_EQ(answer->payload.size(), channel_->get_max_payload_size());
}

}  // namespace
}  // namespace ipsecgw
