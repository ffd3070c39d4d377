// Changes of a live session's policy, the gateway as initiator, and reauthentication.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/ike/testing/session_pair.h"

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
