// Changes of a live session's policy, the gateway as initiator, and reauthentication.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control_plane/ike/message.h"
#include "control_plane/ike/testing/session_pair.h"
#include "proto/ike.pb.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::ike {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class PolicyEnforcementTest : public testing::Test, public SessionPair {
 protected:
  PolicyEnforcementTest() { gateway.policy.requests_missing_children = true; }

  void change_prefixes(std::initializer_list<std::string_view> remote_prefixes) {
    gateway.policy.remote_prefixes = parse_prefixes(remote_prefixes);
    gateway.fail_over();
    gateway.run_step(&Session::apply_policy);
  }
  // Adds an IKE SA whose peer port differs from that of the existing one, as behind a NAT.
  void connect_peer_from_another_port() {
    gateway.run_step(&Session::set_peer_endpoint, Endpoint{peer.address, 61'000},
                     gateway.session.get_children().at(0).sa_id());
    connect_peer();
  }
  [[nodiscard]] std::ptrdiff_t count_children_ending_at(std::string_view last_address) const {
    const std::string expected_bytes = to_proto(IpAddress::parse(last_address).value());
    return std::ranges::count_if(gateway.session.get_children(), [&](const auto& child) {
      return child.remote_selectors(0).last_address() == expected_bytes;
    });
  }
  // The response to the peer's child rekey arrives after the exchanges that the change causes.
  void change_prefixes_during_peer_rekey(std::initializer_list<std::string_view> remote_prefixes) {
    peer.fails_over_before_each_message = false;
    peer.start_child_rekey();
    deliver_from(peer);
    const Datagram delayed_response = take_datagram(gateway);
    change_prefixes(remote_prefixes);
    run_until_idle();
    peer.receive_datagram(delayed_response);
    run_for(10s);
  }
  void change_authentication_lifetime(std::optional<Duration> lifetime) {
    gateway.policy.authentication_lifetime = lifetime;
    gateway.fail_over();
    gateway.run_step(&Session::apply_policy);
    gateway.fail_over();
  }
  // As a write by release 0.3.0 does.
  void clear_lifetime_change_counts() {
    proto::ike::Session stored;
    ASSERT_TRUE(stored.ParseFromString(copy_to_string(gateway.session.serialize_state())));
    for (auto& sa : *stored.mutable_ike_sas()) sa.clear_lifetime_change_count();
    gateway.session = Session::restore_state(as_byte_span(stored.SerializeAsString())).value();
  }
  void connect_gateway() {
    gateway.policy.initiates_handshakes = true;
    start_handshake(gateway);
    run_until_idle();
  }
  // The peer narrows IKE_AUTH to the first of peer_prefixes, and then accepts each of them.
  void connect_gateway_with_narrowing(const std::vector<IpPrefix>& peer_prefixes) {
    peer.policy.local_prefixes = {peer_prefixes.at(0)};
    start_handshake(gateway);
    for (SessionHost* sender : {&gateway, &peer, &gateway}) deliver_from(*sender);
    peer.policy.local_prefixes = peer_prefixes;
    run_until_idle();
  }
  // Returns the prefixes of the peer's two children. The second is deleted, and the gateway's
  // reauthentication is due.
  std::vector<IpPrefix> delete_child_before_reauthentication() {
    gateway.policy.authentication_lifetime = 1h;
    gateway.policy.initiates_handshakes = true;
    gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/16"});
    std::vector<IpPrefix> prefixes = parse_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
    connect_gateway_with_narrowing(prefixes);
    while (!gateway.session.needs_handshake()) run_for(1s);
    EXPECT_TRUE(can_carry_traffic(2));
    peer.start_child_deletion(peer.session.get_children().at(1).sa_id());
    run_until_idle();
    EXPECT_TRUE(can_carry_traffic(1));
    return prefixes;
  }
  void refuse_optional_request_with_invalid_syntax() {
    gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/16"});
    start_handshake(gateway);
    for (SessionHost* sender : {&gateway, &peer, &gateway, &peer}) deliver_from(*sender);
    gateway.run_due_timeout();
    const Datagram request = take_datagram(gateway);
    const IkeSaKeys keys = peer.half_open_sas.at(0).get_keys();
    const Header header = make_header(keys, ExchangeType::create_child_sa, 2, /*is_response=*/true);
    const auto refusal =
        encode_payloads({.notifies = {{NotifyType::invalid_syntax}}}, header.exchange_type);
    peer.output_queue.push_back(
        {request.path, encrypt_message(keys, header, refusal, 2, peer.random)});
    run_for(1min);
    ASSERT_FALSE(gateway.session.is_established());
  }
  // Answers the gateway's request for a child as OpenIKED does, whatever its selectors.
  void answer_with_all_prefixes() {
    const Datagram request = take_datagram(gateway);
    const IkeSaKeys keys = gateway.half_open_sas.at(0).get_keys();
    peer.receive_datagram(request);
    Datagram response = take_datagram(peer);
    IkeSaKeys peer_keys = keys;
    peer_keys.local_role = Role::initiator;
    Payloads payloads = parse_payloads(decrypt_message(keys, response.payload).value()).value();
    payloads.responder_selectors =
        ChildSelectors::from_prefixes({}, peer.policy.local_prefixes).remote;
    const Header header = parse_header(response.payload).value();
    response.payload = encrypt_message(
        peer_keys, header, encode_payloads(payloads, header.exchange_type), 99, peer.random);
    gateway.receive_datagram(response);
  }
  [[nodiscard]] int count_remote_selectors() const {
    return gateway.session.get_children(&gateway.policy).at(0).remote_selectors_size();
  }
};

TEST_F(PolicyEnforcementTest, NarrowsAndWidensAChildWithoutAnExchange) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});
  change_prefixes({"10.1.0.0/24", "10.1.1.0/24"});
  connect_peer();

  change_prefixes({"10.1.0.0/24"});
  EXPECT_EQ(count_remote_selectors(), 1);
  change_prefixes({"10.1.0.0/24", "10.1.1.0/24"});
  EXPECT_EQ(count_remote_selectors(), 2);

  gateway.run_due_timeout();
  EXPECT_THAT(gateway.output_queue, IsEmpty());
}

TEST_F(PolicyEnforcementTest, DeletesTheChildOfARemovedPrefixAndRepeatsTheRequestForAnAddedOne) {
  connect_peer();

  change_prefixes({"10.1.1.0/24", "2001:db8::/64"});
  EXPECT_EQ(count_remote_selectors(), 0);
  run_for(10s);
  EXPECT_TRUE(can_carry_traffic(0));

  peer.policy.local_prefixes = parse_prefixes({"10.1.1.0/24"});
  run_for(1min);
  EXPECT_TRUE(can_carry_traffic(1));
  // The network has no IPv6 prefix, so nothing remains to request.
  EXPECT_EQ(gateway.session.get_next_deadline(gateway.current_time, gateway.wall_time),
            std::nullopt);
}

TEST_F(PolicyEnforcementTest, KeepsAnExcludedChildThroughRekeysUntilItsPrefixReturns) {
  gateway.policy.requests_missing_children = false;
  gateway.policy.keeps_excluded_children = true;
  connect_peer();

  change_prefixes({"10.1.1.0/24"});
  for (SessionHost* host : {&peer, &gateway}) {
    host->start_child_rekey();
    run_for(10s);
    EXPECT_EQ(count_remote_selectors(), 0);
  }
  change_prefixes({"10.1.0.0/24"});

  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 2U);
  EXPECT_EQ(count_remote_selectors(), 1);
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(PolicyEnforcementTest, RekeyKeepsTheSelectorOfAShrunkPrefixWhichEspStillNarrows) {
  connect_peer();
  const std::string last_address =
      peer.get_outbound_children().at(0).local_selectors(0).last_address();
  change_prefixes({"10.1.0.0/25"});

  for (SessionHost* host : {&peer, &gateway}) {
    host->start_child_rekey();
    run_for(10s);
    EXPECT_EQ(peer.get_outbound_children().at(0).local_selectors(0).last_address(), last_address);
    EXPECT_EQ(gateway.session.get_children(&gateway.policy)
                  .at(0)
                  .remote_selectors(0)
                  .last_address()
                  .back(),
              127);
  }
}

TEST_F(PolicyEnforcementTest, InitiatorReplacesItsLastChild) {
  connect_gateway();

  peer.start_child_deletion(peer.get_outbound_children().at(0).sa_id());
  run_for(3s);

  EXPECT_TRUE(can_carry_traffic());
  EXPECT_EQ(peer.count_events(EventKind::child_created), 2U);
}

TEST_F(PolicyEnforcementTest, InitiatorAbandonsAnUnansweredHandshakeForThePeers) {
  is_partitioned = true;
  connect_gateway();
  EXPECT_FALSE(gateway.session.needs_handshake());
  is_partitioned = false;

  connect_peer();

  EXPECT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
}

TEST_F(PolicyEnforcementTest, LivenessIsUnconfirmedBeforeTheFirstAnswerAndAfterThreeSeconds) {
  gateway.policy.confirms_liveness = true;
  start_handshake(peer);
  for (SessionHost* sender : {&peer, &gateway, &peer}) deliver_from(*sender);
  EXPECT_TRUE(gateway.session.is_liveness_unconfirmed());
  run_until_idle();

  is_partitioned = true;
  gateway.run_step(&Session::check_liveness);
  run_for(2900ms);
  EXPECT_FALSE(gateway.session.is_liveness_unconfirmed());
  run_for(100ms);
  gateway.fail_over();
  EXPECT_TRUE(gateway.session.is_liveness_unconfirmed());

  is_partitioned = false;
  run_until_idle();
  EXPECT_FALSE(gateway.session.is_liveness_unconfirmed());
}

TEST_F(PolicyEnforcementTest, AuthenticationExpiresDespiteRekeys) {
  connect_peer();
  gateway.policy.authentication_lifetime = 1h;
  gateway.run_step(&Session::apply_policy);

  run_for(50min);
  peer.start_ike_rekey();
  run_for(4min);
  EXPECT_TRUE(can_carry_traffic());
  run_for(6min);

  EXPECT_EQ(gateway.count_events(EventKind::authentication_expired), 1U);
  EXPECT_TRUE(peer.session.is_empty());
}

TEST_F(PolicyEnforcementTest, RepeatsTheRequestForAWidenedPrefixWithoutMoreChildren) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/24"});
  change_prefixes({"10.1.0.0/24"});
  connect_peer();

  change_prefixes({"10.1.0.0/22"});
  run_for(5min);
  EXPECT_THAT(gateway.session.get_children(), SizeIs(2));
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/22"});
  run_for(1min);

  ASSERT_TRUE(can_carry_traffic(2));
  EXPECT_EQ(gateway.get_outbound_children().back().remote_selectors_size(), 2);  // A /24 and a /23.
}

TEST_F(PolicyEnforcementTest, RepeatsTheRequestForAWidenedPrefixAfterANewHandshake) {
  connect_gateway();
  for (const std::string_view prefix : {"10.1.0.0/23", "10.1.0.0/22"}) {
    // The second change comes while there is no IKE SA.
    if (prefix.ends_with("/23")) change_prefixes({prefix});
    run_for(1s);
    peer.run_step(&Session::delete_all_sas);
    run_for(1min);
    change_prefixes({prefix});
    connect_gateway();
    run_for(5min);
    ASSERT_TRUE(can_carry_traffic(1));

    peer.policy.local_prefixes = parse_prefixes({prefix});
    run_for(1min);

    EXPECT_TRUE(can_carry_traffic(2)) << prefix;
  }
}

TEST_F(PolicyEnforcementTest, WidenedPrefixStaysWholeInTheRequestsForOtherPairs) {
  gateway.policy.local_prefixes = parse_prefixes({"10.2.0.0/24", "10.3.0.0/24"});
  connect_gateway();
  peer.run_step(&Session::delete_all_sas);
  run_for(1min);
  change_prefixes({"10.1.0.0/23"});
  peer.events.clear();

  connect_gateway();

  EXPECT_THAT(
      peer.events,
      testing::Contains(testing::Field(
          &Event::reason, testing::HasSubstr("offered local 10.1.0.0/23, remote 10.3.0.0/24;"))));
}

TEST_F(PolicyEnforcementTest, RequestsAWidenedPrefixWhoseRestNeedsSeveralPayloads) {
  gateway.policy.remote_prefixes.clear();
  for (int index = 2; index < 42; ++index) {
    gateway.policy.remote_prefixes.push_back(
        IpPrefix::parse(fmt::format("10.{}.0.0/24", index)).value());
  }
  peer.policy.local_prefixes = gateway.policy.remote_prefixes;
  connect_peer();
  change_prefixes({"10.0.0.0/8"});
  run_for(1s);

  peer.policy.local_prefixes = parse_prefixes({"10.0.0.0/8"});
  run_for(2min);

  int selector_count = 0;
  for (const auto& child : gateway.get_outbound_children())
    selector_count += child.remote_selectors_size();
  // Each route leaves 8 prefixes of its /16, and 6 more cover the rest of the /8.
  EXPECT_EQ(selector_count, 40 + 40 * 8 + 6);
}

TEST_F(PolicyEnforcementTest, ChildrenOfPrefixesThatAreAddedOneAtATimeAreMerged) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});
  change_prefixes({"10.1.0.0/24"});
  connect_peer();
  peer.fails_over_before_each_message = gateway.fails_over_before_each_message = false;

  for (int index = 1; index <= 100; ++index) {
    gateway.policy.remote_prefixes.push_back(
        IpPrefix::parse(fmt::format("10.1.{}.0/24", 2 * index)).value());
    gateway.run_step(&Session::apply_policy);
    run_for(1ms);
  }

  std::size_t selector_count = 0;
  for (const auto& child : gateway.get_outbound_children())
    selector_count += child.remote_selectors_size();
  EXPECT_EQ(selector_count, 101U);
  EXPECT_TRUE(can_carry_traffic(3));
}

TEST_F(PolicyEnforcementTest, HandshakeWithManyIpv6SelectorsCreatesSeveralChildren) {
  peer.policy.remote_prefixes = parse_prefixes({"::/0"});
  peer.policy.local_prefixes = gateway.policy.remote_prefixes = parse_prefixes({"fd01::/64"});
  gateway.policy.local_prefixes.clear();
  for (int index = 0; index < 255; ++index) {
    gateway.policy.local_prefixes.push_back(
        IpPrefix::parse(fmt::format("fd00:{}::/64", index)).value());
  }

  connect_gateway();

  ASSERT_TRUE(can_carry_traffic(2));
  const auto children = gateway.get_outbound_children();
  EXPECT_EQ(children[0].local_selectors_size() + children[1].local_selectors_size(), 255);
}

TEST_F(PolicyEnforcementTest, RequestForAddedPrefixesHasASizeThatDevicesAccept) {
  connect_peer();
  for (int index = 0; index < 280; ++index) {
    auto& prefixes = index < 60 ? gateway.policy.remote_prefixes : gateway.policy.local_prefixes;
    prefixes.push_back(IpPrefix::parse(fmt::format("fd00:{}::/64", index)).value());
  }

  gateway.run_step(&Session::apply_policy);
  gateway.run_due_timeout();

  std::size_t request_size = 0;
  for (const Datagram& fragment : gateway.output_queue) request_size += fragment.payload.size();
  EXPECT_GT(request_size, 0U);
  EXPECT_LE(request_size, 10'000U);
}

TEST_F(PolicyEnforcementTest, InitiatorReplacesOneDeletedChildOfSeveral) {
  gateway.policy.creates_child_per_prefix_pair = true;
  peer.policy.local_prefixes = gateway.policy.remote_prefixes =
      parse_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  connect_gateway();
  ASSERT_TRUE(can_carry_traffic(2));

  peer.start_child_deletion(peer.session.get_children().at(0).sa_id());
  run_until_idle();
  ASSERT_TRUE(can_carry_traffic(1));
  run_for(1min);

  EXPECT_TRUE(can_carry_traffic(2));
}

TEST_F(PolicyEnforcementTest, InitiatorWithoutAHandshakeOfItsOwnAsksThePeer) {
  gateway.policy.initiates_handshakes = true;
  connect_peer();
  change_authentication_lifetime(1h);
  while (!gateway.session.needs_handshake()) run_for(1s);
  const Revision revision = peer.store_revision;

  run_for(2min);
  EXPECT_EQ(peer.store_revision, revision);
  run_for(1min);

  EXPECT_GT(peer.store_revision, revision);
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(PolicyEnforcementTest, KnownIssueChildOutlivesItsLifetimeWhileItsRekeyIsUnanswered) {
  gateway.policy.child_lifetime = 10s;
  connect_peer();
  is_partitioned = true;

  run_for(12s);

  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(gateway.get_outbound_children(), IsEmpty()), "is empty");
}

TEST_F(PolicyEnforcementTest, RequestTimeoutIsExact) {
  gateway.policy.set_request_timeout(16s);
  connect_peer();
  is_partitioned = true;
  gateway.run_step(&Session::check_liveness);

  run_for(16s - 1ms);
  EXPECT_THAT(gateway.session.get_children(), SizeIs(1));
  run_for(1ms);
  EXPECT_THAT(gateway.session.get_children(), IsEmpty());
}

TEST_F(PolicyEnforcementTest, AuthenticationExpiresWhileARequestIsUnanswered) {
  connect_peer();
  is_partitioned = true;
  gateway.run_step(&Session::check_liveness);

  change_authentication_lifetime(10s);
  run_for(10s);

  EXPECT_THAT(gateway.session.get_children(), IsEmpty());
}

TEST_F(PolicyEnforcementTest, AuthenticationExpiresWhileThePeersRequestsDisplaceEveryTimeout) {
  connect_peer();
  change_authentication_lifetime(10s);

  for (int step_index = 0; step_index < 2; ++step_index) {
    advance_clocks(5s);
    peer.run_step(&Session::check_liveness);
    deliver_from(peer);
    while (!gateway.output_queue.empty()) deliver_from(gateway);
  }

  EXPECT_THAT(gateway.session.get_children(), IsEmpty());
}

TEST_F(PolicyEnforcementTest, RemovedAuthenticationLifetimeStillEndsTheSasThatHadIt) {
  connect_peer();
  change_authentication_lifetime(10s);
  run_for(2s);

  change_authentication_lifetime(std::nullopt);
  run_for(8s);
  EXPECT_THAT(gateway.session.get_children(), IsEmpty());

  connect_peer();
  run_for(1h);
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(PolicyEnforcementTest, ShorterAuthenticationLifetimeShortensARunningNoticePeriod) {
  gateway.policy.authentication_lifetime = 1h;
  connect_peer();
  while (!gateway.session.needs_handshake()) run_for(1s);

  change_authentication_lifetime(10s);
  run_for(10s);

  EXPECT_THAT(gateway.session.get_children(), IsEmpty());
}

TEST_F(PolicyEnforcementTest, LifetimeThatTheSessionNeverSawEndsOnlyTheSasOfThatTime) {
  connect_peer();

  gateway.policy.former_authentication_lifetime = {.change_count = 1, .lifetime = 10s};
  change_authentication_lifetime(std::nullopt);
  run_for(10s);
  EXPECT_THAT(gateway.session.get_children(), IsEmpty());

  gateway.policy.former_authentication_lifetime.change_count = 2;
  connect_peer();
  change_authentication_lifetime(std::nullopt);
  run_for(1h);
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(PolicyEnforcementTest, FormerLifetimeAppliesAfterItsCounterWasCleared) {
  gateway.policy.former_authentication_lifetime = {.change_count = 1000, .lifetime = 10s};
  connect_peer();

  gateway.policy.former_authentication_lifetime = {};
  change_authentication_lifetime(std::nullopt);
  run_for(1min);
  ASSERT_TRUE(can_carry_traffic());
  gateway.policy.former_authentication_lifetime = {.change_count = 5, .lifetime = 10s};
  change_authentication_lifetime(std::nullopt);
  run_for(10s);

  EXPECT_THAT(gateway.session.get_children(), IsEmpty());
}

TEST_F(PolicyEnforcementTest, FormerLifetimeEndsAnSaOfThePreviousReleaseOnlyIfItIsNewer) {
  for (const bool precedes_stored_state : {false, true}) {
    connect_peer();
    clear_lifetime_change_counts();

    gateway.policy.former_authentication_lifetime = {1, 10s, precedes_stored_state};
    gateway.run_step(&Session::apply_policy);
    gateway.policy.former_authentication_lifetime.precedes_stored_state = false;
    change_authentication_lifetime(std::nullopt);
    run_for(1min);

    EXPECT_EQ(gateway.session.is_established(), precedes_stored_state);
  }
}

TEST_F(PolicyEnforcementTest, ReauthenticationRenewsEachChildWithinAWideSelector) {
  gateway.policy.authentication_lifetime = 1h;
  gateway.policy.initiates_handshakes = true;
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/16"});
  const std::vector<IpPrefix> prefixes = parse_prefixes({"10.1.0.0/24", "10.1.1.0/24"});
  peer.policy.local_prefixes = prefixes;
  peer.policy.creates_child_per_prefix_pair = true;
  connect_peer();
  while (!gateway.session.needs_handshake()) run_for(1s);

  peer.policy.local_prefixes = {prefixes[0]};  // The peer narrows IKE_AUTH to its first child.
  start_handshake(gateway);
  for (SessionHost* sender : {&gateway, &peer, &gateway}) deliver_from(*sender);
  peer.policy.local_prefixes = prefixes;
  while (!gateway.output_queue.empty() || !peer.output_queue.empty()) {
    deliver_from(gateway.output_queue.empty() ? peer : gateway);
    gateway.run_due_timeout();
    ASSERT_TRUE(can_carry_traffic(2));
  }

  EXPECT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
}

TEST_F(PolicyEnforcementTest, RequestsTheChildrenThatThePeersNextHandshakeDoesNotRestore) {
  const std::vector<IpPrefix> prefixes = parse_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  peer.policy.local_prefixes = gateway.policy.remote_prefixes = prefixes;
  peer.policy.creates_child_per_prefix_pair = true;
  connect_peer();
  peer.run_step(&Session::delete_all_sas);
  run_for(1min);

  peer.policy.local_prefixes = {prefixes[0]};
  connect_peer();
  peer.policy.local_prefixes = prefixes;
  run_for(5s);

  EXPECT_TRUE(can_carry_traffic(2));
}

TEST_F(PolicyEnforcementTest, RequestsAFormerChildWithItsGroupAtOnce) {
  const std::vector<IpPrefix> prefixes = parse_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  peer.policy.local_prefixes = gateway.policy.remote_prefixes = prefixes;
  peer.policy.creates_child_per_prefix_pair = true;
  peer.policy.esp.groups = {DhGroup::p_384};
  connect_peer();
  peer.run_step(&Session::delete_all_sas);
  run_for(1min);
  peer.policy.local_prefixes = {prefixes[1]};
  connect_peer();
  peer.policy.local_prefixes = prefixes;

  advance_clocks(5s);
  gateway.run_due_timeout();
  deliver_from(gateway);

  EXPECT_THAT(peer.session.get_children(), SizeIs(2));
}

TEST_F(PolicyEnforcementTest, RequestsNoFormerChildWhileThePeerStillCreatesThem) {
  peer.policy.local_prefixes = gateway.policy.remote_prefixes =
      parse_prefixes({"10.1.0.0/24", "10.1.2.0/24", "10.1.4.0/24", "10.1.6.0/24"});
  peer.policy.creates_child_per_prefix_pair = true;
  connect_peer();
  peer.run_step(&Session::delete_all_sas);
  run_for(1min);
  peer.fails_over_before_each_message = false;

  start_handshake(peer);
  while (!peer.output_queue.empty()) {
    advance_clocks(3s);
    while (gateway.run_due_timeout()) ASSERT_THAT(gateway.output_queue, IsEmpty());
    deliver_from(peer);
    deliver_from(gateway);
    peer.run_due_timeout();
  }

  EXPECT_TRUE(can_carry_traffic(4));
}

TEST_F(PolicyEnforcementTest, ReauthenticationDoesNotRequestTheRestOfAWideSelector) {
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/16"});
  gateway.policy.authentication_lifetime = 1h;
  connect_gateway();
  while (!gateway.session.needs_handshake()) run_for(1s);
  peer.events.clear();

  connect_gateway();

  EXPECT_EQ(peer.count_events(EventKind::negotiation_failed), 0U);
}

TEST_F(PolicyEnforcementTest, ReauthenticationRestoresAChildThatWasJustDeleted) {
  connect_gateway_with_narrowing(delete_child_before_reauthentication());
  run_for(10min);

  ASSERT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
  EXPECT_THAT(gateway.session.get_children(), SizeIs(2));
  EXPECT_TRUE(can_carry_traffic(2));
}

TEST_F(PolicyEnforcementTest, ReauthenticationRestoresAChildWhoseRequestIsUnanswered) {
  const std::vector<IpPrefix> prefixes = delete_child_before_reauthentication();
  advance_clocks(3s);
  gateway.run_due_timeout();
  ASSERT_THAT(gateway.session.get_pending_inbound_spis(), SizeIs(1));
  gateway.output_queue.clear();
  gateway.fails_over_before_each_message = false;  // A restored request is retransmitted at once.

  connect_gateway_with_narrowing(prefixes);
  run_for(10min);

  ASSERT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
  EXPECT_THAT(gateway.session.get_children(), SizeIs(2));
  EXPECT_TRUE(can_carry_traffic(2));
}

TEST_F(PolicyEnforcementTest, OptionalRequestThatEndedAnIkeSaIsNotMadeOnTheNext) {
  ASSERT_NO_FATAL_FAILURE(refuse_optional_request_with_invalid_syntax());

  connect_gateway();
  run_for(1min);

  EXPECT_TRUE(can_carry_traffic());
  EXPECT_EQ(peer.count_events(EventKind::negotiation_failed), 0U);
}

TEST_F(PolicyEnforcementTest, FormerChildWithAKnownGroupIsRequestedAfterInvalidSyntax) {
  ASSERT_NO_FATAL_FAILURE(refuse_optional_request_with_invalid_syntax());
  const std::vector<IpPrefix> prefixes = parse_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  peer.run_step(&Session::delete_all_sas);
  run_for(3min);
  peer.policy.local_prefixes = prefixes;
  peer.policy.creates_child_per_prefix_pair = true;
  peer.policy.esp.groups = {DhGroup::p_384};
  connect_peer();
  ASSERT_TRUE(can_carry_traffic(2));
  peer.run_step(&Session::delete_all_sas);
  run_for(1min);

  peer.policy.local_prefixes = {prefixes[0]};
  connect_peer();
  peer.policy.local_prefixes = prefixes;
  run_for(5s);

  EXPECT_TRUE(can_carry_traffic(2));
}

TEST_F(PolicyEnforcementTest, WiderChildTakesNoPacketsOfAnOldOneUntilThePeerHasIt) {
  peer.policy.remote_prefixes = parse_prefixes({"10.2.0.0/16"});
  gateway.policy.requests_missing_children = false;
  connect_peer();
  const SaId old_id = gateway.get_outbound_children().at(0).sa_id();
  gateway.policy.local_prefixes = parse_prefixes({"10.2.0.0/24", "10.2.2.0/24"});

  start_handshake(peer);
  for (SessionHost* sender : {&peer, &gateway, &peer}) deliver_from(*sender);

  // ESP uses the last one that matches, so the new child carries only the added prefix.
  ASSERT_THAT(gateway.get_outbound_children(), SizeIs(2));
  EXPECT_EQ(gateway.get_outbound_children().back().sa_id(), old_id);
  run_until_idle();
  peer.run_step(&Session::check_liveness);
  run_until_idle();
  ASSERT_THAT(gateway.get_outbound_children(), SizeIs(1));
  EXPECT_NE(gateway.get_outbound_children().back().sa_id(), old_id);
}

TEST_F(PolicyEnforcementTest, WiderChildOfAPeerWithoutRequestsTakesAllPacketsAfterTenSeconds) {
  peer.policy.remote_prefixes = parse_prefixes({"10.2.0.0/16"});
  gateway.policy.requests_missing_children = false;
  connect_peer();
  gateway.policy.local_prefixes = parse_prefixes({"10.2.0.0/24", "10.2.2.0/24"});
  connect_peer();

  run_for(9s);
  gateway.fail_over();
  ASSERT_THAT(gateway.get_outbound_children(), SizeIs(2));
  run_for(1s);

  EXPECT_EQ(gateway.get_outbound_children().size(), 1U);
}

TEST_F(PolicyEnforcementTest, WiderChildOfARestartedPeerTakesAllPacketsAfterASecond) {
  peer.policy.remote_prefixes = parse_prefixes({"10.2.0.0/16"});
  peer.policy.sends_initial_contact = gateway.policy.requests_missing_children = false;
  connect_peer();
  gateway.policy.local_prefixes = parse_prefixes({"10.2.0.0/24", "10.2.2.0/24"});
  peer.session = {};
  peer.fails_over_before_each_message = gateway.fails_over_before_each_message = false;

  connect_peer();
  run_for(1s);

  EXPECT_TRUE(can_carry_traffic(1));
}

// OpenIKED answers every request with all its selectors, and sends them all on the newest child.
TEST_F(PolicyEnforcementTest, ChildThatThePeerAnswersWithMoreSelectorsReplacesTheOldOne) {
  connect_peer();
  change_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  gateway.run_due_timeout();
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});

  answer_with_all_prefixes();
  run_for(10s);

  ASSERT_THAT(gateway.session.get_children(), SizeIs(1));
  EXPECT_EQ(count_remote_selectors(), 2);
}

TEST_F(PolicyEnforcementTest, ChildOfAWidenedPrefixReplacesTheOneThatItCovers) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/23"});
  peer.policy.remote_prefixes = gateway.policy.local_prefixes = parse_prefixes({"10.2.0.0/23"});
  connect_peer();
  gateway.policy.local_prefixes = parse_prefixes({"10.2.0.0/24"});  // The old child keeps the /23.

  change_prefixes({"10.1.0.0/23"});
  run_for(10s);

  EXPECT_EQ(gateway.session.get_children().size(), 1U);
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(PolicyEnforcementTest, ChildOfAWidenedPrefixIsMergedWithOneThatItOverlaps) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  connect_peer();

  change_prefixes({"10.1.0.0/23", "10.1.4.0/24"});
  run_for(10s);

  ASSERT_THAT(gateway.session.get_children(), SizeIs(1));
  EXPECT_EQ(count_remote_selectors(), 2);
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(PolicyEnforcementTest, ChildThatThePeerNarrowsToAPartOfAnOldOneIsMergedWithIt) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  connect_peer();

  change_prefixes({"10.1.0.0/23", "10.1.4.0/24"});
  run_for(3min);

  ASSERT_THAT(gateway.session.get_children(), SizeIs(1));
  EXPECT_EQ(count_remote_selectors(), 2);
}

TEST_F(PolicyEnforcementTest, WiderChildOfThePeerReplacesTheOldOneOnceThePeerHasIt) {
  connect_peer();
  gateway.policy.requests_missing_children = false;
  change_prefixes({"10.1.0.0/23"});
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/23"});
  peer.start_child_creation();

  deliver_from(peer);
  ASSERT_THAT(gateway.get_outbound_children(), SizeIs(2));
  const SaId new_id = gateway.get_outbound_children().front().sa_id();
  ASSERT_THAT(gateway.output_queue, SizeIs(1));
  gateway.output_queue.clear();
  gateway.fail_over();
  gateway.run_step(&Session::confirm_child, new_id);

  EXPECT_THAT(gateway.output_queue, SizeIs(1)) << "expected the DELETE of the old child";
  run_for(10s);
  ASSERT_THAT(gateway.session.get_children(), SizeIs(1));
  EXPECT_EQ(gateway.session.get_children().front().sa_id(), new_id);
}

TEST_F(PolicyEnforcementTest, ChildrenOfTwoWideningsInQuickSuccessionAreMerged) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  connect_peer();

  change_prefixes({"10.1.0.0/23", "10.1.4.0/24"});
  gateway.run_due_timeout();
  gateway.output_queue.clear();
  change_prefixes({"10.1.0.0/23", "10.1.4.0/23"});
  run_for(10s);

  EXPECT_THAT(gateway.session.get_children(), SizeIs(1));
  EXPECT_TRUE(can_carry_traffic());
}

// A peer with several configured children would narrow a merge of all to any one of them.
TEST_F(PolicyEnforcementTest, MergeOfAWidenedPrefixOmitsChildrenThatItDoesNotOverlap) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  connect_peer();
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24", "10.1.8.0/24"});
  run_for(10s);
  const SaId disjoint_id = gateway.session.get_children().at(1).sa_id();

  change_prefixes({"10.1.0.0/23", "10.1.4.0/24", "10.1.8.0/24"});
  run_for(10s);

  ASSERT_THAT(gateway.session.get_children(), SizeIs(2));
  EXPECT_EQ(gateway.session.get_children().front().sa_id(), disjoint_id);
  EXPECT_TRUE(can_carry_traffic(2));
}

TEST_F(PolicyEnforcementTest, WidenedPrefixReplacesTheOldChildOfEachIkeSa) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});
  peer.policy.sends_initial_contact = false;
  connect_peer();
  connect_peer();
  ASSERT_THAT(gateway.session.get_local_ike_spis(), SizeIs(2));

  change_prefixes({"10.1.0.0/23"});
  run_for(10s);

  const auto children = gateway.session.get_children();
  ASSERT_THAT(children, SizeIs(2));
  EXPECT_EQ(children[0].remote_selectors(0).last_address(),
            children[1].remote_selectors(0).last_address());
}

// See journal/widened-prefix-stopped-kernel-strongswan.md.
TEST_F(PolicyEnforcementTest, KnownIssueTwoPrefixChangesLeaveTwoIkeSasWithUnequalChildren) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});
  peer.policy.sends_initial_contact = false;
  connect_peer();
  connect_peer();

  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  run_for(10s);
  change_prefixes({"10.1.0.0/23", "10.1.4.0/24"});
  run_for(10s);

  // The older IKE SA lacks the added prefix, so the peer's request for all is no duplicate there.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gateway.session.get_children().size(), 4U), "Which is: 3");
}

// See journal/widened-prefix-stopped-kernel-strongswan.md.
TEST_F(PolicyEnforcementTest, KnownIssueUnconfirmedWiderChildLeavesTheOldOneOnAnOlderIkeSa) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/23"});
  peer.policy.sends_initial_contact = peer.fails_over_before_each_message = false;
  connect_peer();
  const Session older_session = peer.session;
  connect_peer();
  run_for(1s);
  change_prefixes({"10.1.0.0/23"});
  const Session session_with_both_sas = std::exchange(peer.session, older_session);
  peer.start_child_creation();
  deliver_from(peer);
  gateway.output_queue.pop_front();
  const SaId wider_id = gateway.session.get_children().front().sa_id();  // Unconfirmed, so first.
  peer.session = session_with_both_sas;

  run_for(1min);  // The newest IKE SA gets a wider child, which substitutes for wider_id.

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gateway.session.get_children().size(), 2U), "Which is: 3");
  gateway.run_step(&Session::confirm_child, wider_id);
  run_for(10s);
  EXPECT_EQ(gateway.session.get_children().size(), 2U);
}

// See journal/widened-prefix-with-a-stale-ike-sa.md.
TEST_F(PolicyEnforcementTest, KnownIssueWidenedPrefixIsDroppedWithAStaleIkeSa) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/23"});
  peer.policy.sends_initial_contact = peer.fails_over_before_each_message = false;
  connect_peer();
  const Session older_session = peer.session;
  connect_peer_from_another_port();
  peer.session = older_session;

  change_prefixes({"10.1.0.0/23"});
  gateway.fails_over_before_each_message = false;
  run_for(10min);

  ASSERT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_children_ending_at("10.1.1.255"), 1), "Which is: 0");
}

TEST_F(PolicyEnforcementTest, KnownIssueIkeSaOnAnotherPortKeepsItsNarrowChild) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/23"});
  peer.policy.sends_initial_contact = false;
  connect_peer();
  connect_peer_from_another_port();

  change_prefixes({"10.1.0.0/23"});
  run_for(10s);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_children_ending_at("10.1.1.255"), 2), "Which is: 1");
}

TEST_F(PolicyEnforcementTest, WiderChildReplacesARekeyedChildOnlyOnceThePeerHasIt) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/23"});
  connect_peer();

  change_prefixes_during_peer_rekey({"10.1.0.0/23"});

  EXPECT_EQ(gateway.session.get_children().size(), 1U);
  EXPECT_EQ(peer.session.get_children().size(), 1U);
}

// See journal/merge-deleted-an-unconfirmed-child.md.
TEST_F(PolicyEnforcementTest, KnownIssueWideningDeletesAnAdditionalChildBeforeThePeerHasIt) {
  connect_peer();
  peer.fails_over_before_each_message = false;
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/25"});
  peer.start_child_creation();
  deliver_from(peer);
  const Datagram delayed_response = take_datagram(gateway);
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/23"});

  change_prefixes({"10.1.0.0/23"});
  run_until_idle();
  peer.receive_datagram(delayed_response);
  run_for(10s);

  ASSERT_THAT(gateway.session.get_children(), SizeIs(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(peer.session.get_children().size(), 1U), "Which is: 2");
}

TEST_F(PolicyEnforcementTest, KnownIssueChildWhoseDeletionIsDeferredIsRekeyedAndStays) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  connect_peer();
  peer.fails_over_before_each_message = false;
  peer.start_child_rekey();
  for (SessionHost* sender : {&peer, &gateway}) deliver_from(*sender);
  peer.run_due_timeout();
  ASSERT_THAT(peer.output_queue, SizeIs(1)) << "expected the DELETE of the predecessor";
  peer.output_queue.clear();

  change_prefixes({"10.1.0.0/23", "10.1.4.0/24"});
  run_for(1min);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gateway.session.get_children().size(), 1U), "Which is: 2");
}

TEST_F(PolicyEnforcementTest, MergeDeletesARekeyedChildOnlyOnceThePeerHasIt) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  connect_peer();

  change_prefixes_during_peer_rekey({"10.1.0.0/23", "10.1.4.0/24"});

  EXPECT_EQ(gateway.session.get_children().size(), 1U);
  EXPECT_EQ(peer.session.get_children().size(), 1U);
}

// See journal/widened-prefix-stopped-kernel-strongswan.md.
TEST_F(PolicyEnforcementTest, KnownIssueEachWideningDuplicatesTheChildOfANarrowPeer) {
  connect_peer();

  for (const std::string_view prefix : {"10.1.0.0/23", "10.1.0.0/22"}) {
    change_prefixes({prefix});
    run_for(10s);
  }

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gateway.session.get_children().size(), 1U), "Which is: 3");
}

TEST_F(PolicyEnforcementTest, PeerCanRequestAWidenedPrefixJustAfterAMerge) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  connect_peer();
  change_prefixes({"10.1.0.0/23", "10.1.4.0/24"});
  run_for(1s);
  peer.events.clear();

  peer.policy.local_prefixes = gateway.policy.remote_prefixes;
  peer.start_child_creation();
  run_for(1s);

  EXPECT_EQ(peer.count_events(EventKind::child_created), 1U);
  EXPECT_EQ(peer.count_events(EventKind::negotiation_failed), 0U);
}

TEST_F(PolicyEnforcementTest, PeerCanReopenACoveredChildButNotDuplicateTheWiderOne) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/23"});
  connect_peer();
  change_prefixes({"10.1.0.0/23"});
  run_for(1s);
  peer.start_child_creation();
  run_for(10s);
  ASSERT_THAT(gateway.session.get_children(), SizeIs(1));

  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/24"});
  peer.start_child_creation();
  run_for(10s);

  EXPECT_THAT(gateway.session.get_children(), SizeIs(2));
}

// See journal/widened-prefix-stopped-kernel-strongswan.md.
TEST_F(PolicyEnforcementTest, KnownIssueWiderOfTwoNestedChildrenTakesThePacketsOfBoth) {
  change_prefixes({"10.1.0.0/23"});
  connect_peer();

  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/23"});
  peer.start_child_creation();
  run_until_idle();
  peer.run_step(&Session::check_liveness);
  run_for(1min);

  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(gateway.get_outbound_children().size(), gateway.session.get_children().size()),
      "Which is: 2");
}

// See journal/unanswered-ike-auth-delays-the-next-handshake.md.
TEST_F(PolicyEnforcementTest, KnownIssueUnansweredIkeAuthDelaysTheNextHandshake) {
  gateway.policy.initiates_handshakes = true;
  gateway.fails_over_before_each_message = false;
  start_handshake(gateway);
  for (SessionHost* sender : {&gateway, &peer}) deliver_from(*sender);
  is_partitioned = true;  // As if the peer had deleted its half-open IKE SA.

  run_for(90s);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(gateway.session.needs_handshake()), "needs_handshake");
  run_for(90s);
  EXPECT_TRUE(gateway.session.needs_handshake());
}

// See journal/libreswan-loses-a-child-in-a-rekey-collision.md.
TEST_F(PolicyEnforcementTest, KnownIssueSuccessorThatThePeerDiscardedIsNotReplaced) {
  connect_peer();
  const Session session_before_rekey = peer.session;
  peer.start_child_rekey();
  deliver_from(peer);
  gateway.output_queue.clear();
  peer.session = session_before_rekey;
  peer.fails_over_before_each_message = false;
  gateway.events.clear();

  gateway.run_step(&Session::rekey_child, gateway.session.get_children().back().sa_id());
  run_for(1min);

  ASSERT_THAT(gateway.get_event_reason(EventKind::rekey_postponed), testing::Not(IsEmpty()));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gateway.count_events(EventKind::child_created), 1U),
                          "Which is: 0");
}

// Libreswan answers INVALID_SYNTAX if it selects a group other than that of the key share.
TEST_F(PolicyEnforcementTest, RequestForAnAddedPrefixOffersOnlyTheGroupOfItsKeyShare) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});
  connect_peer();
  IkeSaKeys peer_keys = gateway.half_open_sas.at(0).get_keys();
  peer_keys.local_role = Role::initiator;
  const auto count_requests = [&] {
    std::size_t request_count = 0;
    for (gateway.run_due_timeout(); !gateway.output_queue.empty(); ++request_count) {
      const Payloads request =
          parse_payloads(decrypt_message(peer_keys, gateway.output_queue.front().payload).value())
              .value();
      for (const Proposal& proposal : request.proposals)
        EXPECT_THAT(proposal.groups, testing::Each(request.key_exchange.group));
      for (SessionHost* sender : {&gateway, &peer}) deliver_from(*sender);
    }
    return request_count;
  };
  gateway.policy.esp.groups = {DhGroup::p_384, DhGroup::x25519, DhGroup::p_256};
  peer.policy.esp.groups = {DhGroup::p_384};

  change_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  EXPECT_EQ(count_requests(), 3U);
  change_prefixes({"10.1.0.0/24", "10.1.2.0/24", "10.1.4.0/24"});
  EXPECT_EQ(count_requests(), 1U);
  EXPECT_TRUE(can_carry_traffic(3));
  EXPECT_EQ(gateway.count_events(EventKind::negotiation_failed), 0U);

  peer.policy.esp.groups = {DhGroup::modp_2048};
  change_prefixes({"10.1.0.0/24", "10.1.2.0/24", "10.1.4.0/24", "10.1.6.0/24"});
  EXPECT_EQ(count_requests(), 3U);
  EXPECT_EQ(gateway.count_events(EventKind::negotiation_failed), 1U);
}

TEST_F(PolicyEnforcementTest, RefusedRestOfAWideSelectorIsRequestedOnceAndReportsNoFailure) {
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/16"});

  connect_gateway();
  run_for(10min);

  EXPECT_TRUE(can_carry_traffic());
  EXPECT_EQ(peer.count_events(EventKind::negotiation_failed), 1U);
  EXPECT_EQ(gateway.count_events(EventKind::negotiation_failed), 0U);
}

TEST_F(PolicyEnforcementTest, HandshakeAfterATimeoutRestoresEachChildOfAWideSelector) {
  gateway.policy.initiates_handshakes = true;
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/16"});
  const std::vector<IpPrefix> prefixes = parse_prefixes({"10.1.0.0/24", "10.1.1.0/24"});
  peer.policy.local_prefixes = prefixes;
  peer.policy.creates_child_per_prefix_pair = true;
  connect_peer();
  is_partitioned = true;
  gateway.run_step(&Session::check_liveness);
  run_for(3min);
  is_partitioned = false;

  peer.policy.local_prefixes = {prefixes[0]};
  start_handshake(gateway);
  for (SessionHost* sender : {&gateway, &peer, &gateway}) deliver_from(*sender);
  peer.policy.local_prefixes = prefixes;
  run_for(2min);

  ASSERT_TRUE(gateway.session.is_established());
  EXPECT_TRUE(can_carry_traffic(2));
}

TEST_F(PolicyEnforcementTest, CrossedHandshakeGetsEachChildOfTheIkeSaThatItReplaces) {
  gateway.policy.initiates_handshakes = true;
  gateway.policy.authentication_lifetime = 1h;
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/16"});
  const std::vector<IpPrefix> prefixes = parse_prefixes({"10.1.0.0/24", "10.1.1.0/24"});
  peer.policy.local_prefixes = prefixes;
  peer.policy.creates_child_per_prefix_pair = true;
  connect_peer();
  run_for(20min);  // So the peer's IKE SA is due first, whatever the jitter.
  peer.policy.local_prefixes = {prefixes[0]};
  connect_gateway();
  peer.policy.local_prefixes = prefixes;
  ASSERT_TRUE(can_carry_traffic(2));

  run_for(36min);

  EXPECT_TRUE(can_carry_traffic(2));
}

TEST_F(PolicyEnforcementTest, InitiatorReauthenticatesWithoutAGapEvenAfterAClockJump) {
  gateway.policy.authentication_lifetime = 1h;
  connect_gateway();
  gateway.wall_time += 24h;
  run_for(4min);
  ASSERT_TRUE(gateway.session.needs_handshake());

  start_handshake(gateway);
  while (!gateway.output_queue.empty() || !peer.output_queue.empty()) {
    deliver_from(gateway.output_queue.empty() ? peer : gateway);
    ASSERT_TRUE(can_carry_traffic());
  }

  EXPECT_FALSE(gateway.session.needs_handshake());
  EXPECT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
}

}  // namespace
}  // namespace ipsecgw::ike
