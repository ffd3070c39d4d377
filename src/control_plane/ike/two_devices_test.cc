// Two devices at different addresses, each with an IKE SA of one session.
#include <gtest/gtest.h>

#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

// `peer` is the older device. The newer one gets the outbound packets, and does not answer.
class TwoDevicesTest : public testing::Test, public SessionPair {
 protected:
  TwoDevicesTest() {
    peer.policy.sends_initial_contact = false;
    connect_peer();
    Session older_session = std::exchange(peer.session, {});
    const IpAddress older_address = std::exchange(peer.address, newer_address_);
    connect_peer();
    peer.run_step(&Session::check_liveness);  // It confirms the child.
    run_until_idle();

    peer.session = std::move(older_session);
    peer.address = older_address;
    peer.fails_over_before_each_message = false;
  }

  const IpAddress newer_address_ = IpAddress::parse("203.0.113.99").value();
};

TEST_F(TwoDevicesTest, EachChildKeepsItsDeviceAfterARekeyOfTheOlderIkeSa) {
  peer.start_ike_rekey();
  deliver_from(peer);

  ASSERT_EQ(gateway.count_events(EventKind::ike_sa_rekeyed), 1U);
  const auto children = gateway.session.get_children();
  ASSERT_EQ(children.size(), 2U);
  EXPECT_EQ(gateway.session.get_path(children[0].sa_id())->remote.address, peer.address);
  EXPECT_EQ(gateway.session.get_path(children[1].sa_id())->remote.address, newer_address_);
  EXPECT_EQ(gateway.session.get_path()->remote.address, newer_address_);
}

TEST_F(TwoDevicesTest, NewPortOfTheOlderDeviceMovesOnlyItsIkeSa) {
  const auto children = gateway.session.get_children();
  const Endpoint new_endpoint{peer.address, 61'000};

  gateway.run_step(&Session::set_peer_endpoint, new_endpoint, children.at(0).sa_id());

  EXPECT_EQ(gateway.session.get_path(children.at(0).sa_id())->remote, new_endpoint);
  EXPECT_EQ(gateway.session.get_path(children.at(1).sa_id())->remote.address, newer_address_);
}

TEST_F(TwoDevicesTest, WidenedPrefixIsNotRequestedFromTheOlderDevice) {
  gateway.fails_over_before_each_message = false;
  run_for(1s);  // The older device answers the check that follows the handshake.
  gateway.policy.requests_missing_children = true;
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/23"});

  gateway.run_step(&Session::apply_policy);
  advance_clocks(5s);
  gateway.run_due_timeout();

  ASSERT_EQ(gateway.output_queue.size(), 1U);
  EXPECT_EQ(gateway.output_queue.front().path.remote.address, newer_address_);
}

TEST_F(TwoDevicesTest, ChildRekeyOfTheOlderDeviceTakesNoPackets) {
  peer.start_child_rekey();
  for (SessionHost* sender : {&peer, &gateway, &peer}) deliver_from(*sender);

  ASSERT_EQ(gateway.count_events(EventKind::child_rekeyed), 1U);
  const auto children = gateway.get_outbound_children();
  ASSERT_EQ(children.size(), 1U);
  EXPECT_EQ(gateway.session.get_path(children[0].sa_id())->remote.address, newer_address_);
}

TEST(SecondDeviceTest, PacketsGoToTheFirstUntilTheSecondConfirmsItsChild) {
  SessionPair pair;
  pair.peer.policy.sends_initial_contact = false;
  pair.connect_peer();
  const IpAddress first_address =
      std::exchange(pair.peer.address, IpAddress::parse("203.0.113.99").value());
  pair.peer.session = {};
  pair.gateway.fails_over_before_each_message = false;

  pair.connect_peer();

  const auto children = pair.gateway.get_outbound_children();
  ASSERT_EQ(children.size(), 1U);
  ASSERT_EQ(children[0].sa_id(), pair.gateway.session.get_children().front().sa_id());
  EXPECT_EQ(pair.gateway.session.get_path(children[0].sa_id())->remote.address, first_address);
}

TEST_F(TwoDevicesTest, RequestOfTheOlderDeviceDoesNotProveTheNewerLive) {
  peer.run_step(&Session::check_liveness);

  const Effects effects = deliver_from(peer);

  ASSERT_FALSE(effects.datagrams.empty());
  EXPECT_FALSE(effects.has_new_peer_request);
}

TEST_F(TwoDevicesTest, PacketsGoToTheOlderDeviceWhileTheNewerDoesNotAnswer) {
  gateway.policy.confirms_liveness = true;
  gateway.fails_over_before_each_message = false;
  const auto children = gateway.session.get_children();

  gateway.run_step(&Session::check_liveness);
  run_for(2900ms);
  EXPECT_EQ(gateway.get_outbound_children().at(0).sa_id(), children.at(1).sa_id());
  run_for(100ms);
  gateway.fail_over();

  ASSERT_EQ(gateway.session.get_children().size(), 2U);
  ASSERT_EQ(gateway.get_outbound_children().size(), 1U);
  EXPECT_EQ(gateway.get_outbound_children()[0].sa_id(), children[0].sa_id());
  EXPECT_EQ(gateway.session.get_path()->remote.address, peer.address);
  EXPECT_FALSE(gateway.session.is_liveness_unconfirmed());

  is_partitioned = true;
  gateway.run_step(&Session::check_liveness);
  run_for(3s);
  EXPECT_TRUE(gateway.session.is_liveness_unconfirmed());
  EXPECT_EQ(gateway.get_outbound_children().at(0).sa_id(), children[1].sa_id());
}

TEST(SecondDeviceTest, PacketsLeaveASilentDeviceWithAWiderChild) {
  SessionPair pair;
  pair.peer.policy.sends_initial_contact = false;
  pair.peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/23"});
  pair.gateway.policy.confirms_liveness = true;
  pair.connect_peer();
  Session older_session = std::exchange(pair.peer.session, {});
  pair.peer.fails_over_before_each_message = pair.gateway.fails_over_before_each_message = false;
  pair.gateway.policy.remote_prefixes = pair.peer.policy.local_prefixes;
  pair.connect_peer();
  pair.peer.run_step(&Session::check_liveness);
  pair.run_until_idle();
  pair.peer.session = std::move(older_session);
  pair.run_for(1s);
  const SaId older_id = pair.gateway.session.get_children().front().sa_id();

  pair.gateway.run_step(&Session::check_liveness);
  pair.run_for(10s);

  const auto children = pair.gateway.get_outbound_children();
  ASSERT_EQ(children.size(), 2U);
  EXPECT_EQ(children[0].sa_id(), older_id);
  EXPECT_GT(children[0].outbound_rank(), children[1].outbound_rank());
  EXPECT_EQ(pair.gateway.session.find_missing_selectors(pair.gateway.policy).remainders.size(), 1U);
}

TEST_F(TwoDevicesTest, PacketsDoNotGoToAnOlderDeviceThatWasNotChecked) {
  gateway.policy.confirms_liveness = true;
  gateway.fails_over_before_each_message = false;
  run_for(1s);  // The older device answers the check that follows the handshake.
  const SaId newer_id = gateway.get_outbound_children().at(0).sa_id();
  is_partitioned = true;

  gateway.run_step(&Session::rekey_child, newer_id);
  run_for(3s);
  EXPECT_EQ(gateway.get_outbound_children().at(0).sa_id(), newer_id);
  EXPECT_TRUE(gateway.session.is_liveness_unconfirmed());

  is_partitioned = false;
  run_for(1s);
  EXPECT_NE(gateway.get_outbound_children().at(0).sa_id(), newer_id);
  EXPECT_FALSE(gateway.session.is_liveness_unconfirmed());
}

}  // namespace
}  // namespace ipsecgw::ike
