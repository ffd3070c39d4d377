// Changes of a live session's policy, the gateway as initiator, and reauthentication.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/ike/testing/session_pair.h"
#include "proto/ike.pb.h"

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
  void change_authentication_lifetime(std::optional<Duration> lifetime) {
    gateway.policy.authentication_lifetime = lifetime;
    gateway.fail_over();
    gateway.run_step(&Session::apply_policy);
    gateway.fail_over();
  }
  void connect_gateway() {
    gateway.policy.initiates_handshakes = true;
    start_handshake(gateway);
    run_until_idle();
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
  gateway.policy.peer_has_one_child = true;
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
  run_for(5s);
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

TEST_F(PolicyEnforcementTest, ChildWhoseRekeyIsUnansweredEndsAfterItsLifetimeAndTheTimeout) {
  gateway.policy.child_lifetime = 10s;
  gateway.policy.set_request_timeout(5s);
  connect_peer();
  is_partitioned = true;

  run_for(14s - 1ms);
  EXPECT_THAT(gateway.get_outbound_children(), SizeIs(1));
  run_for(1s + 1ms);
  EXPECT_THAT(gateway.session.get_children(), IsEmpty());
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

TEST_F(PolicyEnforcementTest, WiderChildTakesNoPacketsOfAnOldOneUntilThePeerHasIt) {
  peer.policy.remote_prefixes = parse_prefixes({"10.2.0.0/16"});
  gateway.policy.requests_missing_children = false;
  connect_peer();
  const SaId old_id = gateway.get_outbound_children().at(0).sa_id();
  gateway.policy.local_prefixes = parse_prefixes({"10.2.0.0/24", "10.2.2.0/24"});

  start_handshake(peer);
  for (SessionHost* sender : {&peer, &gateway, &peer}) deliver_from(*sender);

  // The new child has the lower rank, so it carries only the added prefix.
  const auto children = gateway.get_outbound_children();
  ASSERT_THAT(children, SizeIs(2));
  EXPECT_EQ(children[0].sa_id(), old_id);
  EXPECT_GT(children[0].outbound_rank(), children[1].outbound_rank());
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
  run_for(1min);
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

TEST_F(PolicyEnforcementTest, HandshakeAfterATimeoutRestoresEachChildOfAWideSelector) {
  gateway.policy.initiates_handshakes = true;
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/16"});
  const std::vector<IpPrefix> prefixes = parse_prefixes({"10.1.0.0/24", "10.1.1.0/24"});
  peer.policy.local_prefixes = prefixes;
  peer.policy.creates_child_per_prefix_pair = true;
  connect_peer();
  peer.policy.creates_child_per_prefix_pair = false;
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
