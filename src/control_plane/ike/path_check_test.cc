#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>

#include "control_plane/ike/message.h"
#include "control_plane/ike/testing/session_pair.h"
#include "proto/ike.pb.h"

namespace ipsecgw::ike {
namespace {

struct PathCheckTest : testing::Test, SessionPair {
  [[nodiscard]] Endpoint get_peer_endpoint() const { return gateway.session.get_path()->remote; }
  [[nodiscard]] IkeSaKeys get_peer_keys() const {
    IkeSaKeys keys = gateway.half_open_sas.at(0).get_keys();
    keys.local_role = Role::initiator;
    return keys;
  }

  void report_new_endpoint() {
    connect_peer();
    gateway.run_step(&Session::set_peer_endpoint, new_endpoint, SaId{0});
  }

  // Answers the gateway's oldest queued request, which is on the first IKE SA, from new_endpoint.
  void echo_cookie(bool is_altered = false) {
    const Datagram request = take_datagram(gateway);
    const IkeSaKeys keys = get_peer_keys();
    Payloads payloads = parse_payloads(decrypt_message(keys, request.payload).value()).value();
    if (is_altered) ++payloads.notifies.at(0).data.at(0);
    const Header header = make_header(keys, ExchangeType::informational,
                                      parse_header(request.payload)->message_id, true);
    gateway.receive_datagram(
        {{request.path.remote, new_endpoint, true},
         encrypt_message(keys, header, encode_payloads(payloads, header.exchange_type),
                         header.message_id, peer.random)});
  }

  void send_request_from_new_endpoint(MessageId message_id, const Payloads& payloads) {
    const IkeSaKeys keys = get_peer_keys();
    const Header header = make_header(keys, ExchangeType::informational, message_id, false);
    gateway.receive_datagram(
        {{gateway.session.get_path()->local, new_endpoint, true},
         encrypt_message(keys, header, encode_payloads(payloads, header.exchange_type), message_id,
                         peer.random)});
    gateway.output_queue.pop_front();  // The response.
  }

  // A Session does not initiate MOBIKE, so this edits the gateway's state.
  void connect_with_mobike() {
    connect_peer();
    const SecretBytes serialized = gateway.session.serialize_state();
    proto::ike::Session state;
    state.ParseFromArray(serialized.data(), static_cast<int>(serialized.size()));
    state.mutable_ike_sas(0)->set_uses_mobike(true);
    gateway.session = Session::restore_state(as_byte_span(state.SerializeAsString())).value();
    gateway.fails_over_before_each_message = false;
  }

  void announce_new_endpoint() {
    connect_with_mobike();
    send_request_from_new_endpoint(2, {.notifies = {{NotifyType::update_sa_addresses}}});
    gateway.fails_over_before_each_message = true;
  }

  void answer_on_old_path() {
    retransmit_on_both_paths();
    gateway.output_queue.pop_back();
    deliver_from(gateway);
    deliver_from(peer);
  }

  void retransmit_on_both_paths() {
    gateway.output_queue.clear();
    advance_clocks(gateway.policy.retransmission_timeout);
    gateway.run_due_timeout();
    ASSERT_EQ(gateway.output_queue.size(), 2);
    ASSERT_EQ(gateway.output_queue.back().path.remote, new_endpoint);
  }

  // Returns the peer's first request on the successor, as it arrives from new_endpoint.
  Datagram lose_rekey_response() {
    gateway.start_ike_rekey();
    deliver_from(gateway);
    peer.output_queue.clear();
    peer.start_child_rekey();
    Datagram request = take_datagram(peer);
    request.path.remote = new_endpoint;
    return request;
  }

  const Endpoint old_endpoint{peer.address, 4500};
  Endpoint new_endpoint = Endpoint::parse("198.51.100.9:4500").value();
};

TEST_F(PathCheckTest, EchoedCookieProvesTheAddress) {
  report_new_endpoint();
  EXPECT_EQ(get_peer_endpoint(), old_endpoint);
  echo_cookie();
  EXPECT_EQ(get_peer_endpoint(), new_endpoint);
  EXPECT_THAT(gateway.output_queue, testing::IsEmpty());
}

TEST_F(PathCheckTest, WrongCookieDeletesTheIkeSa) {
  report_new_endpoint();
  echo_cookie(/*is_altered=*/true);
  EXPECT_THAT(gateway.get_event_reason(EventKind::ike_sa_deleted), testing::HasSubstr("COOKIE2"));
  EXPECT_FALSE(gateway.session.is_established());
}

TEST_F(PathCheckTest, CookieThatAlsoWentToTheOldAddressProvesNothing) {
  report_new_endpoint();
  retransmit_on_both_paths();
  gateway.output_queue.pop_back();
  echo_cookie();
  EXPECT_EQ(get_peer_endpoint(), old_endpoint);
  ASSERT_EQ(gateway.output_queue.size(), 1);
  EXPECT_EQ(gateway.output_queue.front().path.remote, new_endpoint);
  echo_cookie();
  EXPECT_EQ(get_peer_endpoint(), new_endpoint);
}

TEST_F(PathCheckTest, NewPortOfTheVerifiedAddressEndsAnOverdueCheck) {
  report_new_endpoint();
  retransmit_on_both_paths();
  const Endpoint endpoint{peer.address, 4501};
  gateway.run_step(&Session::set_peer_endpoint, endpoint, SaId{0});
  EXPECT_EQ(get_peer_endpoint(), endpoint);
}

TEST_F(PathCheckTest, ThirdAddressReplacesAnOverdueCheck) {
  report_new_endpoint();
  retransmit_on_both_paths();
  gateway.output_queue.clear();
  const Endpoint endpoint = Endpoint::parse("198.51.100.10:4500").value();
  gateway.run_step(&Session::set_peer_endpoint, endpoint, SaId{0});
  run_until_idle();
  EXPECT_EQ(get_peer_endpoint(), endpoint);
}

TEST_F(PathCheckTest, AnnouncedAddressIsCheckedAgainIfTheOldOneAnswers) {
  announce_new_endpoint();
  answer_on_old_path();
  ASSERT_EQ(gateway.output_queue.size(), 1);
  echo_cookie();
  EXPECT_EQ(get_peer_endpoint(), new_endpoint);
}

TEST_F(PathCheckTest, ChecksOfAnAnnouncedAddressEndUntilItSendsARequest) {
  announce_new_endpoint();
  for (int count = 0; !gateway.output_queue.empty(); ++count) {
    ASSERT_LE(count, 10);
    answer_on_old_path();
  }
  send_request_from_new_endpoint(3, {});
  ASSERT_EQ(gateway.output_queue.size(), 1);
  echo_cookie();
  EXPECT_EQ(get_peer_endpoint(), new_endpoint);
}

TEST_F(PathCheckTest, MobikeLivenessCheckFromANewPortMovesThePath) {
  connect_with_mobike();
  new_endpoint = {peer.address, 4501};
  send_request_from_new_endpoint(2, {});
  run_until_idle();
  EXPECT_EQ(get_peer_endpoint(), new_endpoint);
}

TEST_F(PathCheckTest, MobikeLivenessCheckFromANewAddressMovesOnlyADeadPath) {
  connect_with_mobike();
  send_request_from_new_endpoint(2, {});
  run_until_idle();
  EXPECT_EQ(get_peer_endpoint(), old_endpoint);

  is_partitioned = true;
  send_request_from_new_endpoint(3, {});
  run_for(10s);
  is_partitioned = false;
  send_request_from_new_endpoint(4, {});
  run_until_idle();
  EXPECT_EQ(get_peer_endpoint(), new_endpoint);
}

// The parameter is the source of the peer's request.
struct PendingDeleteTest : PathCheckTest, testing::WithParamInterface<std::string_view> {
  [[nodiscard]] std::size_t count_transmissions(const Bytes& message) const {
    return std::ranges::count_if(gateway.output_queue, [&](const Datagram& datagram) {
      return datagram.payload == message && datagram.path.remote == new_endpoint;
    });
  }
};

TEST_P(PendingDeleteTest, RekeyRequestOfAMobikePeerGetsTheDeleteOnItsPath) {
  connect_with_mobike();
  new_endpoint =
      Endpoint::parse(fmt::format(fmt::runtime(GetParam()), peer.address.to_string())).value();
  gateway.run_step(&Session::delete_all_sas);
  const Bytes deletion = take_datagram(gateway).payload;
  gateway.fail_over();
  gateway.run_due_timeout();
  gateway.output_queue.clear();

  peer.start_child_rekey();
  Datagram request = take_datagram(peer);
  request.path.remote = new_endpoint;
  gateway.receive_datagram(request);
  EXPECT_EQ(count_transmissions(deletion), 1);

  gateway.output_queue.clear();
  gateway.fail_over();
  gateway.run_due_timeout();
  EXPECT_EQ(count_transmissions(deletion), 1) << "the retransmission after a failover";
}

INSTANTIATE_TEST_SUITE_P(, PendingDeleteTest,
                         testing::Values("{}:4500", "{}:4501", "198.51.100.9:4500"));

TEST_F(PathCheckTest, PeerWithoutMobikeProvesTheAddressByARekey) {
  report_new_endpoint();
  run_until_idle();
  EXPECT_EQ(get_peer_endpoint(), new_endpoint);
  EXPECT_EQ(gateway.count_events(EventKind::ike_sa_rekeyed), 1);
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 0);
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(PathCheckTest, ResponsesThatNeedNoSecretOfTheirRequestsProveNothing) {
  report_new_endpoint();
  for (const auto type : {ExchangeType::informational, ExchangeType::create_child_sa}) {
    gateway.run_due_timeout();
    EXPECT_EQ(parse_header(gateway.output_queue.at(0).payload)->exchange_type, type);
    deliver_from(gateway);
    deliver_from(peer);
  }
  EXPECT_EQ(gateway.count_events(EventKind::ike_sa_rekeyed), 1);
  EXPECT_EQ(get_peer_endpoint(), old_endpoint);
}

TEST_F(PathCheckTest, RekeyThatAlsoWentToTheOldAddressProvesNothing) {
  report_new_endpoint();
  deliver_from(gateway);
  deliver_from(peer);
  gateway.run_due_timeout();
  retransmit_on_both_paths();
  gateway.output_queue.pop_front();
  run_until_idle();
  EXPECT_EQ(gateway.count_events(EventKind::ike_sa_rekeyed), 2);
  EXPECT_EQ(get_peer_endpoint(), new_endpoint);
}

TEST_F(PathCheckTest, IkeAuthFromAnotherAddressThanIkeSaInitIsChecked) {
  start_handshake(peer);
  deliver_from(peer);
  deliver_from(gateway);
  peer.output_queue.at(0).path.local = new_endpoint;
  deliver_from(peer);
  EXPECT_EQ(get_peer_endpoint(), old_endpoint);
  run_until_idle();
  EXPECT_EQ(get_peer_endpoint(), new_endpoint);
}

TEST_F(PathCheckTest, RekeyWhoseResponseWasLostFollowsARequestOnTheSuccessor) {
  connect_peer();
  gateway.receive_datagram(lose_rekey_response());
  ASSERT_EQ(gateway.output_queue.size(), 1);
  EXPECT_EQ(gateway.output_queue.front().path.remote, new_endpoint);
  deliver_from(gateway);
  deliver_from(peer);
  EXPECT_EQ(gateway.count_events(EventKind::ike_sa_rekeyed), 1);
  EXPECT_EQ(get_peer_endpoint(), old_endpoint);
}

TEST_F(PathCheckTest, RequestsOnAProposedSuccessorCauseBoundedTransmissions) {
  gateway.fails_over_before_each_message = false;
  connect_peer();
  Datagram request = lose_rekey_response();
  const Revision store_revision = gateway.store_revision;
  for (int count = 0; count < 100; ++count) {
    ++request.path.remote.port;
    gateway.receive_datagram(request);
  }
  EXPECT_EQ(gateway.output_queue.size(), gateway.policy.max_transmission_count);
  EXPECT_EQ(gateway.store_revision, store_revision);
}

}  // namespace
}  // namespace ipsecgw::ike
