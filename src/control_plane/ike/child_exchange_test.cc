#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "control_plane/ike/limits.h"
#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

SaId get_outbound_id(const SessionHost& host) { return host.get_outbound_children().at(0).sa_id(); }

// Delivers one message from each of senders, and checks that none interrupts the traffic.
void deliver_without_gap(SessionPair& pair, std::initializer_list<SessionHost*> senders) {
  int message_index = 0;
  for (SessionHost* sender : senders) {
    pair.deliver_from(*sender);
    EXPECT_TRUE(pair.can_carry_traffic()) << "message_index=" << message_index;
    ++message_index;
  }
}

void expect_one_child_after_linger(SessionPair& pair) {
  pair.run_for(10s);
  EXPECT_TRUE(pair.can_carry_traffic());
  for (const SessionHost* host : {&pair.peer, &pair.gateway}) {
    EXPECT_THAT(host->session.get_children(), SizeIs(1));
    EXPECT_EQ(host->count_events(EventKind::child_deleted), 0);
  }
}

class ChildExchangeTest : public testing::Test, public SessionPair {};

TEST_F(ChildExchangeTest, ResponderSwitchesOutboundOnlyAtTheDelete) {
  connect_peer();
  const SaId old_id = get_outbound_id(gateway);
  peer.start_child_rekey();
  deliver_without_gap(*this, {&peer, &gateway});
  EXPECT_EQ(get_outbound_id(gateway), old_id);
  deliver_without_gap(*this, {&peer, &gateway});
  EXPECT_NE(get_outbound_id(gateway), old_id);
  EXPECT_EQ(gateway.session.get_children().at(0).sa_id(), old_id) << "the old child must linger";
  EXPECT_EQ(gateway.events.back().kind, EventKind::child_rekeyed);
  EXPECT_EQ(gateway.events.back().initiator, Side::peer);
  expect_one_child_after_linger(*this);
}

TEST_F(ChildExchangeTest, EspTrafficConfirmsTheNewChild) {
  connect_peer();
  peer.start_child_rekey();
  const SaId new_id = deliver_from(peer).events.at(0).child_id;
  EXPECT_TRUE(gateway.run_step(&Session::confirm_child, new_id).must_store);
  EXPECT_EQ(get_outbound_id(gateway), new_id);
  EXPECT_FALSE(gateway.run_step(&Session::confirm_child, new_id).must_store);
}

TEST_F(ChildExchangeTest, InitiatorPublishesItsInboundSpiBeforeTheRequest) {
  connect_peer();
  gateway.start_child_rekey();
  const std::vector<Spi> pending_spis = gateway.session.get_pending_inbound_spis();
  deliver_without_gap(*this, {&gateway, &peer, &gateway, &peer});
  EXPECT_THAT(pending_spis, ElementsAre(gateway.get_outbound_children().at(0).inbound_spi()));
  EXPECT_THAT(gateway.session.get_pending_inbound_spis(), IsEmpty());
  expect_one_child_after_linger(*this);
}

TEST_F(ChildExchangeTest, UsesEveryInboundSpiBeforeItRepeatsOne) {
  gateway.policy.inbound_spis = {4096, SpiRange::min_count};
  gateway.policy.esp.groups = {DhGroup::none};
  connect_peer();
  std::set<Spi> spis;
  for (std::uint32_t index = 0; index < SpiRange::min_count; ++index) {
    spis.insert(gateway.get_outbound_children().at(0).inbound_spi());
    gateway.start_child_rekey();
    run_for(10s);
  }
  EXPECT_THAT(spis, SizeIs(SpiRange::min_count));
  EXPECT_EQ(*spis.begin(), 4096);
  EXPECT_EQ(*spis.rbegin(), 4096 + SpiRange::min_count - 1);
}

TEST_F(ChildExchangeTest, RekeysFromEitherSideWithEachPfsSettingOfThePeer) {
  for (const DhGroup group : EspPolicy().groups) {
    SessionPair pair;
    pair.peer.policy.esp.groups = {group};
    pair.connect_peer();
    for (SessionHost* initiator : {&pair.gateway, &pair.peer, &pair.gateway}) {
      initiator->start_child_rekey();
      expect_one_child_after_linger(pair);
      EXPECT_THAT(pair.gateway.get_event_reason(EventKind::child_rekeyed),
                  HasSubstr(EspSuite{Cipher::aes_256_gcm, Esn::enabled, group}.to_string()));
    }
    EXPECT_EQ(pair.gateway.count_events(EventKind::child_rekeyed), 3) << to_string(group);
    EXPECT_EQ(pair.gateway.count_events(EventKind::negotiation_failed), 0) << to_string(group);
  }
}

TEST_F(ChildExchangeTest, ChildLivesOutItsLifetimeIfPfsSettingsConflict) {
  peer.policy.esp.groups = {DhGroup::none};
  gateway.policy.esp.groups = {DhGroup::x25519};
  gateway.policy.child_lifetime = 60min;
  connect_peer();
  peer.start_child_rekey();
  run_until_idle();
  EXPECT_EQ(gateway.get_event_reason(EventKind::negotiation_failed),
            "NO_PROPOSAL_CHOSEN: offered aes256gcm16-esn/noesn, aes256gcm16/aes128gcm16-esn/noesn; "
            "allowed aes256gcm16/aes128gcm16-x25519-esn/noesn");
  run_for(66min - 1s);
  EXPECT_TRUE(can_carry_traffic());
  run_for(1s);
  EXPECT_TRUE(can_carry_traffic(0));
}

TEST_F(ChildExchangeTest, RekeysWithTheNarrowedSelectors) {
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.64/26"});
  connect_peer();
  peer.policy.local_prefixes = parse_prefixes({"10.9.0.0/24"});  // The refusal shows the offer.
  gateway.start_child_rekey();
  run_until_idle();
  EXPECT_THAT(peer.get_event_reason(EventKind::negotiation_failed),
              HasSubstr("offered local 10.1.0.64/26, remote 10.2.0.0/24;"));
}

TEST_F(ChildExchangeTest, CollisionKeepsOneNewChildWhicheverEndPrevails) {
  std::set<std::size_t> outcomes;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SessionPair pair(seed);
    pair.connect_peer();
    const SaId old_id = get_outbound_id(pair.gateway);
    pair.peer.start_child_rekey();
    pair.gateway.start_child_rekey();
    for (int round = 0; round < 4; ++round) deliver_without_gap(pair, {&pair.peer, &pair.gateway});
    expect_one_child_after_linger(pair);
    EXPECT_NE(get_outbound_id(pair.gateway), old_id);
    outcomes.insert(pair.gateway.count_events(EventKind::child_rekeyed));
  }
  EXPECT_THAT(outcomes, ElementsAre(1, 2)) << "each end must prevail with some seed";
}

TEST_F(ChildExchangeTest, CollisionWithLostRequestContinuesOnThePeersChild) {
  // The late request finds the old child being deleted, or gone.
  for (const bool is_old_child_gone : {false, true}) {
    SessionPair pair;
    pair.connect_peer();
    pair.gateway.start_child_rekey();
    const Datagram late_request = take_datagram(pair.gateway);
    pair.peer.start_child_rekey();
    deliver_without_gap(pair, {&pair.peer, &pair.gateway});
    if (is_old_child_gone) deliver_without_gap(pair, {&pair.peer, &pair.gateway});
    pair.peer.receive_datagram(late_request);
    expect_one_child_after_linger(pair);
    EXPECT_EQ(pair.peer.count_events(EventKind::rekey_postponed), is_old_child_gone ? 0 : 1);
    EXPECT_EQ(pair.gateway.count_events(EventKind::child_rekeyed), 1);
    EXPECT_EQ(pair.gateway.count_events(EventKind::negotiation_failed), 0);
  }
}

TEST_F(ChildExchangeTest, DeletesTheOldChildIfThePeerNeverDoes) {
  connect_peer();
  const SaId old_id = get_outbound_id(gateway);
  peer.start_child_rekey();
  deliver_without_gap(*this, {&peer, &gateway});
  peer.output_queue.clear();
  advance_clocks(3min);
  gateway.run_due_timeout();
  EXPECT_NE(get_outbound_id(gateway), old_id);
  deliver_without_gap(*this, {&gateway, &peer});
  expect_one_child_after_linger(*this);
}

TEST_F(ChildExchangeTest, DeleteThatCrossesARekeyLeavesNoChild) {
  connect_peer();
  gateway.start_child_rekey();
  peer.start_child_deletion(get_outbound_id(peer));
  deliver_from(gateway);
  run_for(1min);
  EXPECT_THAT(gateway.session.get_children(), IsEmpty());
  EXPECT_THAT(peer.session.get_children(), IsEmpty());
}

TEST_F(ChildExchangeTest, DiscardedChildLosesItsKeysAtOnceAndIsReplaced) {
  connect_peer();
  const proto::ChildSaParameters old_child = gateway.session.get_children().at(0);
  EXPECT_TRUE(
      gateway.run_step(&Session::discard_children, std::vector{old_child.sa_id()}).must_store);
  gateway.fail_over();
  EXPECT_THAT(gateway.session.get_children(), IsEmpty());
  EXPECT_THAT(copy_to_string(gateway.session.serialize_state()),
              testing::Not(HasSubstr(old_child.outbound_key())));
  expect_one_child_after_linger(*this);
  EXPECT_THAT(gateway.half_open_sas, SizeIs(1)) << "the stored IKE SA must suffice";
}

TEST_F(ChildExchangeTest, ReplacesADiscardedChildWithinASecondOfACrossedIkeRekey) {
  connect_peer();
  peer.start_ike_rekey();
  gateway.run_step(&Session::discard_children, std::vector{get_outbound_id(gateway)});
  gateway.run_due_timeout();
  run_until_idle();
  ASSERT_THAT(gateway.get_event_reason(EventKind::rekey_postponed), HasSubstr("TEMPORARY_FAILURE"));

  run_for(1s);

  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(ChildExchangeTest, ReplacesADiscardedChildThatThePeerLearnsOfOnlyLater) {
  connect_peer();
  const SaId old_id = get_outbound_id(gateway);
  peer.start_child_rekey();
  const SaId new_id = deliver_from(peer).events.at(0).child_id;
  gateway.output_queue.clear();
  gateway.run_step(&Session::discard_children, std::vector{old_id, new_id});
  run_for(10s);
  expect_one_child_after_linger(*this);
}

TEST_F(ChildExchangeTest, CreatesAChildAfreshIfThePeerLostIt) {
  gateway.policy.requests_missing_children = true;
  connect_peer();
  run_for(1min);
  // The peer deletes the child, and the gateway's state is then rolled back to before that.
  gateway.fails_over_before_each_message = false;
  const Session earlier_session = gateway.session;
  peer.start_child_deletion(get_outbound_id(peer));
  run_until_idle();
  gateway.session = earlier_session;

  gateway.start_child_rekey();
  run_until_idle();
  EXPECT_THAT(gateway.get_event_reason(EventKind::negotiation_failed),
              HasSubstr("CHILD_SA_NOT_FOUND"));
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(ChildExchangeTest, RefusesChildrenAboveTheLimitButStillRekeys) {
  peer.policy.creates_child_per_prefix_pair = true;
  peer.policy.esp.groups = {DhGroup::none};
  peer.policy.local_prefixes.clear();
  for (std::size_t index = 0; index <= max_established_child_count; ++index) {
    peer.policy.local_prefixes.push_back(IpPrefix::parse(fmt::format("10.1.0.{}", index)).value());
  }
  connect_peer();
  peer.start_child_creation();  // By itself, it makes no request above the limit.
  run_until_idle();
  EXPECT_THAT(gateway.get_event_reason(EventKind::negotiation_failed),
              HasSubstr("NO_ADDITIONAL_SAS"));
  peer.start_child_rekey();
  run_until_idle();
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 1);
  EXPECT_TRUE(can_carry_traffic(max_established_child_count));
}

TEST_F(ChildExchangeTest, BoundsLingeringChildren) {
  peer.fails_over_before_each_message = gateway.fails_over_before_each_message = false;
  peer.policy.esp.groups = {DhGroup::none};
  connect_peer();
  for (std::size_t index = 0; index < max_transient_child_count + 10; ++index) {
    peer.start_child_rekey();
    run_until_idle();
  }
  EXPECT_THAT(gateway.session.get_children(), SizeIs(max_transient_child_count + 1));
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(ChildExchangeTest, SoftLimitKeepsTheRetryDelayAndHardLimitClosesTheIkeSa) {
  peer.policy.esp.groups = {DhGroup::none};
  gateway.policy.esp.groups = {DhGroup::x25519};
  connect_peer();
  gateway.fails_over_before_each_message = false;
  const std::vector child_ids{get_outbound_id(gateway)};
  for (int report_count = 0; report_count < 10; ++report_count) {
    gateway.run_step(&Session::apply_usage_limits, child_ids, std::vector<SaId>());
    run_for(1s);
  }
  EXPECT_EQ(gateway.count_events(EventKind::negotiation_failed), 1);
  EXPECT_TRUE(can_carry_traffic());
  gateway.run_step(&Session::apply_usage_limits, child_ids, child_ids);
  run_until_idle();
  EXPECT_TRUE(gateway.session.needs_handshake());
  EXPECT_TRUE(peer.session.is_empty());
}

TEST(ChildCollisionTest, RekeyThatThePeerHasAnsweredSurvives) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SessionPair pair(seed);
    pair.peer.fails_over_before_each_message = false;
    pair.connect_peer();
    const SaId old_id = pair.gateway.get_outbound_children().at(0).sa_id();
    const Session idle_session = pair.peer.session;
    pair.gateway.start_child_rekey();
    pair.peer.start_child_rekey();
    pair.deliver_from(pair.peer);
    pair.peer.session = idle_session;  // Libreswan abandons its own rekey.

    pair.run_for(10s);

    EXPECT_TRUE(pair.can_carry_traffic()) << "seed " << seed;
    EXPECT_NE(pair.gateway.get_outbound_children().at(0).sa_id(), old_id) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ipsecgw::ike
