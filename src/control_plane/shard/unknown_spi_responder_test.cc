#include "control_plane/shard/unknown_spi_responder.h"

#include <gtest/gtest.h>

#include "control_plane/ike/message.h"
#include "control_plane/shard/testing/shard_cluster.h"

namespace ipsecgw {
namespace {

struct UnknownSpiResponderTest : ::testing::Test, ShardCluster {
  // Returns the responses to count copies of a message that has header.
  std::vector<ike::Datagram> send_copies(std::size_t count, std::size_t nonce_size = 32) {
    peer.received_datagrams.clear();
    ike::Datagram datagram{peer.sent_datagrams.back().path,
                           ike::encode_plain_message(header, {.nonce = Bytes(nonce_size)})};
    datagram.payload.at(17) = version;
    for (std::size_t index = 0; index < count; ++index) send_from_peer(datagram);
    loop.run_for(2s);
    return peer.received_datagrams;
  }

  TestPeer& peer = connect_tunnel(1);
  std::uint8_t version = 0x20;
  ike::Header header{.initiator_spi = 7,
                     .responder_spi = 8,
                     .exchange_type = ike::ExchangeType::create_child_sa,
                     .is_from_initiator = true,
                     .message_id = 9};
};

TEST_F(UnknownSpiResponderTest, CopiesSpisExchangeTypeAndMessageId) {
  const std::vector<ike::Datagram> responses = send_copies(1);
  ASSERT_EQ(responses.size(), 1);
  const ike::Header response = ike::parse_header(responses[0].payload).value();
  EXPECT_EQ(std::tuple(response.initiator_spi, response.responder_spi, response.message_id),
            std::tuple(7U, 8U, 9U));
  EXPECT_EQ(response.exchange_type, header.exchange_type);
  EXPECT_TRUE(response.is_response);
  EXPECT_FALSE(response.is_from_initiator);
  EXPECT_EQ(ike::parse_plain_message(responses[0].payload)->notifies.at(0).type,
            ike::NotifyType::invalid_ike_spi);
}

TEST_F(UnknownSpiResponderTest, LimitsRate) {
  constexpr std::size_t limit = UnknownSpiResponder::max_responses_per_second;
  EXPECT_EQ(send_copies(2 * limit).size(), limit);
}

TEST_F(UnknownSpiResponderTest, IgnoresSmallRequestsResponsesAndHandshakes) {
  EXPECT_TRUE(send_copies(1, /*nonce_size=*/0).empty());
  header.is_response = true;
  EXPECT_TRUE(send_copies(1).empty());
  header.is_response = false;
  header.exchange_type = ike::ExchangeType::ike_auth;
  EXPECT_TRUE(send_copies(1).empty());
}

TEST_F(UnknownSpiResponderTest, AnswersOnlyRequestsOfALaterMajorVersion) {
  header.exchange_type = ike::ExchangeType::ike_sa_init;
  version = 0x10;  // IKEv1 has no such exchange type.
  EXPECT_TRUE(send_copies(1).empty());
  version = 0x30;
  const Bytes response = send_copies(1).at(0).payload;
  EXPECT_EQ(ike::parse_header(response).value().message_id, header.message_id);
  EXPECT_EQ(ike::parse_plain_message(response)->notifies.at(0).type,
            ike::NotifyType::invalid_major_version);
  header.is_response = true;
  EXPECT_TRUE(send_copies(1).empty());
}

TEST_F(UnknownSpiResponderTest, IgnoresTheSpiOfAPendingRekey) {
  TestPeer& rekeyed_peer = connect_tunnel(2, {.ike_lifetime_seconds = 10});
  // The peer's requests arrive, and its responses do not.
  network.set_delivery_policy([](const Member& sender, const Member&, const auto& message) {
    const auto sent_header = ike::parse_header(as_byte_span(message.ike_datagram().payload()));
    const bool is_lost = sender.role == Role::frontend && sent_header && sent_header->is_response;
    return std::vector<Duration>(is_lost ? 0 : 1, 100us);
  });
  ASSERT_TRUE(loop.run_until(
      [&] { return rekeyed_peer.count_events(ike::EventKind::ike_sa_rekeyed) == 1; }, 20s));
  rekeyed_peer.received_datagrams.clear();
  rekeyed_peer.rekey_child();
  loop.run_for(900ms);
  EXPECT_EQ(get_metric("ipsecgw_ike_refused_messages_total", "no_session"), 1);
  EXPECT_TRUE(rekeyed_peer.received_datagrams.empty());

  // From another endpoint, the request makes the session repeat its rekey there.
  ike::Datagram moved_request = rekeyed_peer.sent_datagrams.back();
  ++moved_request.path.local.port;
  send_from_peer(moved_request);
  loop.run_for(20ms);
  ASSERT_EQ(rekeyed_peer.received_datagrams.size(), 1);
  const ike::Datagram& rekey = rekeyed_peer.received_datagrams.front();
  EXPECT_EQ(rekey.path.local, moved_request.path.local);
  EXPECT_FALSE(ike::parse_header(rekey.payload)->is_response);
}

}  // namespace
}  // namespace ipsecgw
