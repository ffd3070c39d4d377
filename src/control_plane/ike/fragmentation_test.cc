#include "control_plane/ike/fragmentation.h"

#include <gmock/gmock.h>

#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

// 255 selectors make each IKE_AUTH and CREATE_CHILD_SA message of a child larger than 4 KB.
struct FragmentationTest : ::testing::TestWithParam<Cipher>, SessionPair {
  FragmentationTest() {
    peer.policy.ike.ciphers = {GetParam()};
    for (int index = 1; index < 255; ++index) {
      peer.policy.local_prefixes.push_back(*IpPrefix::parse(fmt::format("10.3.{}.0/25", index)));
    }
    gateway.policy.remote_prefixes = peer.policy.local_prefixes;
    connect_peer();
  }

  // Returns a fragment as the initiator of sa sends it.
  Bytes make_fragment(const HalfOpenSa& sa, FragmentPosition position, std::size_t size = 100) {
    IkeSaKeys keys = sa.get_keys();
    keys.local_role = Role::initiator;
    return encrypt_message(keys, make_header(keys, ExchangeType::ike_auth, 1, false),
                           {PayloadType::none, Bytes(size)}, 1, peer.random, position);
  }

  Expected<std::optional<Bytes>> add_fragment(FragmentPosition position, std::size_t size = 100) {
    HalfOpenSa& sa = gateway.half_open_sas.back();
    return reassembler.add_fragment(sa, make_fragment(sa, position, size), gateway.current_time,
                                    gateway.random);
  }

  HandshakeReassembler reassembler;
};
INSTANTIATE_TEST_SUITE_P(Ciphers, FragmentationTest,
                         ::testing::Values(Cipher::aes_256_gcm, Cipher::aes_256_cbc));

std::vector<Bytes> take_payloads(SessionHost& host) {
  std::vector<Bytes> payloads;
  while (!host.output_queue.empty()) payloads.push_back(SessionPair::take_datagram(host).payload);
  return payloads;
}

TEST_P(FragmentationTest, BothEndsFragmentAfterAnIkeRekey) {
  peer.start_ike_rekey();
  run_until_idle();
  for (SessionHost* host : {&peer, &gateway}) {
    host->start_child_rekey();
    EXPECT_GT(host->output_queue.size(), 3);
    for (const Datagram& datagram : host->output_queue) {
      EXPECT_LE(datagram.payload.size(), default_max_message_size);
    }
    get_other_host(*host).fails_over_before_each_message = false;
    std::ranges::reverse(host->output_queue);
    run_until_idle();
  }
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 2);
  EXPECT_TRUE(can_carry_traffic());
}

TEST_P(FragmentationTest, SuccessorRepeatsTheStoredResponseOncePerRetransmission) {
  peer.start_child_rekey();
  const std::deque<Datagram> request = peer.output_queue;
  const auto send_request = [&] {
    peer.output_queue = request;
    while (!peer.output_queue.empty()) deliver_from(peer);
    return take_payloads(gateway);
  };
  const std::vector<Bytes> response = send_request();
  ASSERT_GT(response.size(), 3);
  gateway.fail_over();
  EXPECT_EQ(send_request(), response);
}

TEST_P(FragmentationTest, ExchangeCompletesAfterBothEndsFailOverBetweenFragments) {
  gateway.start_child_rekey();
  deliver_from(gateway);
  gateway.output_queue.clear();
  peer.fail_over();
  gateway.fail_over();
  run_for(2s);
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 1);
}

TEST_P(FragmentationTest, PeerWithoutTheNotificationGetsWholeMessages) {
  const IkeSaKeys& keys = gateway.half_open_sas.back().get_keys();
  IvAllocator iv_allocator(gateway.random);
  const EncryptedMessage message =
      encrypt_fragments(keys, {}, {.certificates = {Bytes(5000)}}, negotiate_max_message_size({}),
                        iv_allocator, gateway.random);
  EXPECT_GT(message.first_datagram.size(), 5000);
}

TEST_P(FragmentationTest, OnlyAHigherFragmentCountRestartsReassembly) {
  for (const FragmentPosition position : {FragmentPosition{1, 2}, {2, 3}, {2, 2}, {2, 3}, {3, 3}}) {
    EXPECT_FALSE(add_fragment(position).value());
  }
  EXPECT_TRUE(add_fragment({1, 3}).value());
  EXPECT_FALSE(add_fragment({1, 3}).value()) << "the completed request is still buffered";
  EXPECT_FALSE(add_fragment({2, 3}).value());
  EXPECT_TRUE(add_fragment({3, 3}).value());
  EXPECT_EQ(gateway.half_open_sas.back().get_max_message_size(), min_max_message_size);
}

TEST_P(FragmentationTest, RefusesInvalidForgedAndOversizedFragments) {
  EXPECT_FALSE(add_fragment({0, 2}));
  EXPECT_FALSE(add_fragment({3, 2}));
  EXPECT_FALSE(add_fragment({1, FragmentBuffer::max_fragment_count + 1}));
  EXPECT_TRUE(add_fragment({1, 3}, FragmentBuffer::max_content_size));
  EXPECT_FALSE(add_fragment({2, 3}, 1));
  Bytes forged = make_fragment(gateway.half_open_sas.back(), {1, 2});
  forged[Header::size + payload_header_size + 1] = 2;
  EXPECT_FALSE(reassembler.add_fragment(gateway.half_open_sas.back(), forged, gateway.current_time,
                                        gateway.random));
  EXPECT_FALSE(add_fragment({1, 2}).value()) << "the forged fragment is buffered";
  EXPECT_TRUE(add_fragment({2, 2}).value()) << "the oversized request is still buffered";
}

TEST_P(FragmentationTest, BoundsTheNumberOfIncompleteRequests) {
  start_handshake(peer);
  const auto request = screen_sa_init(take_datagram(peer), {}, std::nullopt).value();
  gateway.half_open_sas.clear();
  for (std::size_t index = 0; index <= HandshakeReassembler::max_request_count; ++index) {
    gateway.half_open_sas.push_back(HalfOpenSa::create(request, 0, gateway.random).value());
    ASSERT_TRUE(add_fragment({1, 2}));
  }
  for (; gateway.half_open_sas.size() > 1; gateway.half_open_sas.pop_back()) {
    ASSERT_TRUE(add_fragment({2, 2}).value());
  }
  EXPECT_FALSE(add_fragment({2, 2}).value()) << "the oldest request is still buffered";
}

TEST_P(FragmentationTest, DiscardsAnIncompleteHandshakeRequestAtTheTimeout) {
  EXPECT_FALSE(add_fragment({1, 2}).value());
  advance_clocks(FragmentBuffer::reassembly_timeout);
  EXPECT_FALSE(add_fragment({2, 2}).value());
  reassembler.discard_expired_requests(gateway.current_time + FragmentBuffer::reassembly_timeout);
  EXPECT_FALSE(add_fragment({1, 2}).value());
  advance_clocks(FragmentBuffer::reassembly_timeout - 1s);
  reassembler.discard_expired_requests(gateway.current_time);
  EXPECT_TRUE(add_fragment({2, 2}).value());
}

TEST_P(FragmentationTest, SessionDiscardsAnIncompleteRequestAtTheTimeoutAndKeepsItsSa) {
  peer.start_child_rekey();
  deliver_from(peer);
  advance_clocks(FragmentBuffer::reassembly_timeout);
  EXPECT_TRUE(gateway.run_due_timeout());
  EXPECT_FALSE(gateway.run_due_timeout());
  while (!peer.output_queue.empty()) EXPECT_TRUE(deliver_from(peer).datagrams.empty());
  run_until_idle();
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 1);
}

}  // namespace
}  // namespace ipsecgw::ike
