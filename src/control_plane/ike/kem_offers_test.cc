// The gateway's offers of ML-KEM, against peers that select by rules of their own.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/ike/negotiation.h"
#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

using testing::HasSubstr;

class KemOffersTest : public testing::Test, public SessionPair {
 protected:
  static constexpr Kem kem = Kem::ml_kem_768;

  KemOffersTest() {
    enable_kem(kem);
    gateway.policy.requests_missing_children = true;
    gateway.fails_over_before_each_message = false;
  }

  static bool has_classical_proposal(const Payloads& request) {
    return !std::ranges::all_of(request.proposals, has_additional_key_exchange);
  }
  // As strongSwan does if it lists a proposal without ML-KEM first.
  void prefer_classical_proposals() {
    filter_gateway_request = [this](const Payloads& request) {
      peer.policy.ike.kems =
          peer.policy.esp.kems = {has_classical_proposal(request) ? Kem::none : kem};
      return true;
    };
  }
  // The peer refuses a request without ML-KEM at kem_index.
  void require_kem_index(std::size_t kem_index) {
    filter_gateway_request = [this, kem_index](const Payloads& request) {
      const bool is_acceptable =
          std::ranges::any_of(request.proposals, [&](const Proposal& proposal) {
            return !proposal.additional_key_exchanges.at(kem_index).empty();
          });
      refusal_count_ += is_acceptable ? 0 : 1;
      peer.policy.ike.kems = peer.policy.esp.kems = {is_acceptable ? kem : Kem::ml_kem_1024};
      return true;
    };
  }
  [[nodiscard]] Kem get_ike_kem() const { return gateway.session.find_active_keys()->suite.kem; }
  void rekey_child_with_kem() {
    gateway.events.clear();
    gateway.fail_over();
    gateway.start_child_rekey();
    run_for(10s);
    EXPECT_THAT(gateway.get_event_reason(EventKind::child_rekeyed), HasSubstr("mlkem768"));
  }

  unsigned refusal_count_ = 0;
};

TEST_F(KemOffersTest, PeerThatPrefersAClassicalProposalKeepsMlKem) {
  prefer_classical_proposals();
  start_handshake(gateway);
  run_until_idle();
  EXPECT_EQ(get_ike_kem(), kem);

  gateway.start_ike_rekey();
  run_until_idle();
  EXPECT_THAT(gateway.get_event_reason(EventKind::ike_sa_rekeyed), HasSubstr("mlkem768"));

  peer.policy.esp.kems = {kem};
  peer.start_child_rekey();
  run_for(10s);
  rekey_child_with_kem();
}

TEST_F(KemOffersTest, PeerThatLoadsItsConfigurationDuringTheHandshakeGetsMlKem) {
  prefer_classical_proposals();
  const std::vector<DhGroup> groups = std::exchange(peer.policy.ike.groups, {DhGroup::modp_1024});
  start_handshake(gateway);
  deliver_from(gateway);
  peer.policy.ike.groups = groups;

  run_until_idle();

  ASSERT_TRUE(can_carry_traffic());
  EXPECT_EQ(get_ike_kem(), kem);
}

TEST_F(KemOffersTest, PeerThatIgnoresAnUnacceptableOfferConnects) {
  peer.policy.ike.kems = {Kem::none};
  filter_gateway_request = has_classical_proposal;

  start_handshake(gateway);
  run_for(10s);

  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(KemOffersTest, PeerAtItsLimitOfHalfOpenSasConnectsWithTheFirstOffer) {
  peer.policy.ike.kems = {Kem::none};
  filter_gateway_request = [this](const Payloads& /*request*/) {
    return peer.half_open_sas.empty();
  };

  start_handshake(gateway);
  run_for(10s);

  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(KemOffersTest, PeerWithoutMlKemCreatesOneIkeSaDespiteADuplicateRefusal) {
  peer.policy.ike.kems = {Kem::none};
  gateway.fails_over_before_each_message = true;
  start_handshake(gateway);
  for (SessionHost* sender : {&gateway, &peer}) deliver_from(*sender);
  gateway.output_queue.push_back(gateway.output_queue.front());

  run_until_idle();

  EXPECT_EQ(peer.half_open_sas.size(), 1U);
  EXPECT_TRUE(can_carry_traffic());
  EXPECT_EQ(gateway.count_events(EventKind::negotiation_failed), 0U);
}

TEST_F(KemOffersTest, HandshakeReachesAPeerWithOnlyALaterTransformType) {
  require_kem_index(2);

  start_handshake(gateway);
  run_until_idle();

  ASSERT_TRUE(can_carry_traffic());
  EXPECT_EQ(get_ike_kem(), kem);
}

TEST_F(KemOffersTest, RequestsHaveTheTransformTypeThatThePeerHasUsed) {
  peer.policy.ike.offered_kem_index = 1;
  peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  connect_peer();
  require_kem_index(1);

  gateway.fail_over();
  gateway.start_ike_rekey();
  run_for(10s);
  rekey_child_with_kem();
  gateway.policy.remote_prefixes = peer.policy.local_prefixes;
  gateway.run_step(&Session::apply_policy);
  run_until_idle();

  EXPECT_TRUE(can_carry_traffic(2));
  EXPECT_EQ(refusal_count_, 0U);
}

TEST_F(KemOffersTest, PeerWithMlKemOnlyForEspAcceptsRekeys) {
  for (const unsigned kem_index : {0U, 1U}) {
    peer.session = {};
    peer.policy.ike.kems = peer.policy.esp.kems = {Kem::none};
    connect_peer();
    require_kem_index(kem_index);

    rekey_child_with_kem();

    EXPECT_EQ(refusal_count_, kem_index);
    EXPECT_EQ(gateway.count_events(EventKind::negotiation_failed), 0U);
  }
}

TEST_F(KemOffersTest, PeerWithMlKemOnlyInHandshakesKeepsItsIkeSa) {
  connect_peer();
  peer.policy.ike.kems = {Kem::none};

  gateway.start_ike_rekey();
  run_until_idle();

  EXPECT_EQ(gateway.count_events(EventKind::negotiation_failed), 1U);
  EXPECT_EQ(gateway.count_events(EventKind::ike_sa_rekeyed), 1U);
}

TEST_F(KemOffersTest, PeerThatIgnoresARekeyWithMlKemLosesOneIkeSa) {
  peer.policy.ike.kems = peer.policy.esp.kems = {Kem::none};
  filter_gateway_request = [](const Payloads& request) {
    return std::ranges::none_of(request.proposals, has_additional_key_exchange);
  };
  connect_peer();
  gateway.start_child_rekey();
  run_for(3min);
  peer.session = {};
  connect_peer();

  gateway.start_child_rekey();
  run_until_idle();

  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 1U);
}

}  // namespace
}  // namespace ipsecgw::ike
