#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

// Checks that one IKE SA is left, and that both ends can rekey the child over it.
void expect_one_working_ike_sa(SessionPair& pair) {
  // A redundant SA whose initiator never received the response goes only by timeouts.
  pair.run_for(6min);
  for (SessionHost* host : {&pair.peer, &pair.gateway}) {
    EXPECT_THAT(host->session.get_local_ike_spis(), SizeIs(1));
    EXPECT_EQ(host->count_events(EventKind::ike_sa_deleted), 0);
    const std::size_t rekey_count = host->count_events(EventKind::child_rekeyed);
    host->start_child_rekey();
    pair.run_until_idle();
    EXPECT_EQ(host->count_events(EventKind::child_rekeyed), rekey_count + 1);
    EXPECT_TRUE(pair.can_carry_traffic());
  }
}

class IkeRekeyTest : public testing::Test, public SessionPair {};

TEST_F(IkeRekeyTest, EitherEndRekeysAndTheChildIsUntouched) {
  connect_peer();
  const std::string child = gateway.session.get_children().at(0).SerializeAsString();
  std::set<IkeSpi> spis{gateway.session.get_local_ike_spis().back()};
  for (SessionHost* initiator : {&gateway, &peer, &gateway}) {
    initiator->start_ike_rekey();
    run_until_idle();
    spis.insert(gateway.session.get_local_ike_spis().back());
    EXPECT_EQ(gateway.session.get_children().at(0).SerializeAsString(), child);
  }
  EXPECT_THAT(spis, SizeIs(4));
  expect_one_working_ike_sa(*this);
}

TEST_F(IkeRekeyTest, ChangesSuiteAndGroupWhenThePeersPolicyChanged) {
  connect_peer();
  peer.policy.ike = {
      {Cipher::aes_128_cbc}, {Prf::hmac_sha512}, {Integrity::hmac_sha384}, {DhGroup::modp_2048}};
  gateway.start_ike_rekey();
  expect_one_working_ike_sa(*this);
  EXPECT_EQ(gateway.get_event_reason(EventKind::ike_sa_rekeyed),
            "aes128-sha384-prfsha512-modp2048");
}

TEST_F(IkeRekeyTest, AfterAChangeOfThePrfBothFormsOfARequestTakeEachOfTwoFrontends) {
  connect_peer();
  peer.policy.ike.prfs = {Prf::hmac_sha512};
  peer.start_ike_rekey();
  run_until_idle();

  gateway.run_step(&Session::check_liveness);
  for (const Duration timeout : {1s, 2s, 4s}) {
    advance_clocks(timeout);
    gateway.run_due_timeout();
  }

  std::set<std::pair<Bytes, unsigned>> forms_and_frontends;
  for (const Datagram& datagram : gateway.output_queue) {
    forms_and_frontends.emplace(datagram.payload, datagram.transmission_index % 2);
  }
  EXPECT_THAT(forms_and_frontends, SizeIs(4));
}

TEST_F(IkeRekeyTest, RekeysKeepTheCipherAlthoughTheResponderPrefersAnother) {
  peer.policy.ike.ciphers = peer.policy.esp.ciphers = {Cipher::aes_128_gcm, Cipher::aes_256_gcm};
  connect_peer();
  gateway.start_ike_rekey();
  expect_one_working_ike_sa(*this);
  for (const EventKind kind : {EventKind::ike_sa_rekeyed, EventKind::child_rekeyed}) {
    EXPECT_THAT(gateway.get_event_reason(kind), testing::HasSubstr("aes256gcm16"));
  }
}

TEST_F(IkeRekeyTest, CollisionKeepsTheChildrenWhicheverEndPrevails) {
  std::set<std::size_t> outcomes;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    // With a late response, the peer's DELETE arrives before the gateway knows the outcome.
    for (const bool is_response_late : {false, true}) {
      SessionPair pair(seed);
      pair.connect_peer();
      pair.peer.start_ike_rekey();
      pair.gateway.start_ike_rekey();
      pair.deliver_from(pair.peer);
      pair.deliver_from(pair.gateway);
      const Datagram response = take_datagram(pair.peer);
      pair.deliver_from(pair.gateway);
      if (is_response_late) pair.deliver_from(pair.peer);
      EXPECT_TRUE(pair.can_carry_traffic());
      pair.gateway.receive_datagram(response);
      expect_one_working_ike_sa(pair);
      outcomes.insert(pair.gateway.count_events(EventKind::ike_sa_rekeyed));
    }
  }
  EXPECT_THAT(outcomes, ElementsAre(1, 2)) << "each end must prevail with some seed";
}

TEST_F(IkeRekeyTest, ForgetsItsRekeyIfThePeerNeverSawTheCollision) {
  connect_peer();
  gateway.start_ike_rekey();
  const Datagram late_request = take_datagram(gateway);
  peer.start_ike_rekey();
  deliver_from(peer);
  deliver_from(gateway);
  peer.receive_datagram(late_request);
  expect_one_working_ike_sa(*this);
  EXPECT_EQ(peer.count_events(EventKind::rekey_postponed), 1);
  EXPECT_EQ(gateway.count_events(EventKind::ike_sa_rekeyed), 1);
}

TEST_F(IkeRekeyTest, IkeRekeyAndChildRekeyPostponeEachOtherAndThenSucceed) {
  connect_peer();
  peer.start_ike_rekey();
  gateway.start_child_rekey();
  run_until_idle();
  EXPECT_EQ(gateway.count_events(EventKind::rekey_postponed), 2);
  run_for(3s);
  EXPECT_EQ(gateway.count_events(EventKind::ike_sa_rekeyed), 1);
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 1);
  expect_one_working_ike_sa(*this);
}

TEST_F(IkeRekeyTest, DeletionDuringARekeyAlsoDeletesTheSuccessor) {
  connect_peer();
  gateway.start_ike_rekey();
  gateway.run_step(&Session::delete_all_sas);
  run_until_idle();
  EXPECT_TRUE(gateway.session.is_empty());
  EXPECT_TRUE(peer.session.is_empty());
}

}  // namespace
}  // namespace ipsecgw::ike
