// ML-KEM and PPKs. Both hosts continue from their stored state before each message.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "control_plane/ike/intermediate.h"
#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class HybridPair : public SessionPair {
 public:
  explicit HybridPair(std::uint64_t seed = 1) : SessionPair(seed) { enable_kem(Kem::ml_kem_768); }

  // Delivers all fragments of the next message.
  void deliver_message(SessionHost& sender) {
    const auto fragment = find_fragment_position(sender.output_queue.at(0).payload);
    for (int index = 0; index < (fragment ? fragment->count : 1); ++index) deliver_from(sender);
  }

  static ExchangeType get_next_exchange(const SessionHost& sender) {
    return parse_header(sender.output_queue.at(0).payload).value().exchange_type;
  }

  static std::string_view get_last_cause(const SessionHost& host) {
    return host.events.empty() ? "" : host.events.back().cause;
  }

  // Each end then rekeys the child with ML-KEM, over the one remaining IKE SA.
  void expect_convergence() {
    run_for(6min);
    for (SessionHost* host : {&peer, &gateway}) {
      EXPECT_THAT(host->session.get_local_ike_spis(), SizeIs(1));
      EXPECT_THAT(host->session.get_children(), SizeIs(1));
      EXPECT_EQ(host->get_event_reason(EventKind::ike_sa_deleted), "");
      EXPECT_EQ(host->get_event_reason(EventKind::child_deleted), "");
      const SaId old_id = host->get_outbound_children().at(0).sa_id();
      host->start_child_rekey();
      run_for(10s);
      EXPECT_NE(host->get_outbound_children().at(0).sa_id(), old_id);
      EXPECT_THAT(host->get_event_reason(EventKind::child_rekeyed), HasSubstr("mlkem"));
      EXPECT_TRUE(can_carry_traffic());
    }
  }
};

class MlKemTest : public testing::Test, public HybridPair {};

TEST_F(MlKemTest, EachGroupAndSizeCompletesHandshakesAndRekeysFromEitherEnd) {
  for (const DhGroup group : {DhGroup::x25519, DhGroup::p_384}) {
    for (const Kem kem : {Kem::ml_kem_768, Kem::ml_kem_1024}) {
      HybridPair pair;
      pair.enable_kem(kem);
      pair.peer.policy.ike.groups = pair.peer.policy.esp.groups = {group};
      pair.connect_peer();
      const std::string expected = to_string(group) + "-" + to_string(kem);
      EXPECT_THAT(pair.gateway.get_event_reason(EventKind::ike_sa_established),
                  HasSubstr(expected));
      for (SessionHost* host : {&pair.peer, &pair.gateway}) {
        host->start_ike_rekey();
        pair.run_until_idle();
        EXPECT_THAT(host->get_event_reason(EventKind::ike_sa_rekeyed), HasSubstr(expected));
      }
      pair.expect_convergence();
    }
  }
}

// RFC 7383, section 2.5.2, lets a retransmission have smaller fragments.
TEST_F(MlKemTest, KnownIssueRetransmittedFragmentsShrink) {
  constexpr std::size_t max_payload_size = 1200 - 32;  // After the IPv4, UDP and non-ESP headers.
  start_handshake(gateway);
  deliver_from(gateway);
  deliver_from(peer);
  ASSERT_EQ(get_next_exchange(gateway), ExchangeType::ike_intermediate);

  for (int count = 0; count < 4; ++count) {
    gateway.output_queue.clear();
    advance_clocks(8s);
    ASSERT_TRUE(gateway.run_due_timeout());
  }

  ASSERT_GT(gateway.output_queue.at(0).payload.size(), max_payload_size) << "the issue is fixed";
  GTEST_SKIP() << "expected failure: no transmission passes a path of 1,200 bytes";
}

TEST_F(MlKemTest, SelectsAtMostOneAdditionalKeyExchangeOfAnyType) {
  constexpr Kem unknown{31};
  constexpr Kem kem = Kem::ml_kem_768;
  constexpr Kem none = Kem::none;
  using Lists = decltype(Proposal::additional_key_exchanges);
  const auto select_lists = [&](const Lists& lists) -> std::optional<Lists> {
    Proposal proposal = make_proposals(IkePolicy(), 0, DhGroup::x25519).front();
    proposal.additional_key_exchanges = lists;
    const auto parsed = parse_proposals(encode_proposals({&proposal, 1})).value();
    const auto selection = select_proposal(gateway.policy.ike, parsed, DhGroup::x25519);
    if (!selection) return std::nullopt;
    return selection->proposal.additional_key_exchanges;
  };
  const std::vector<Kem> absent;
  const std::vector only_kem{kem};
  const std::vector only_none{none};
  const std::vector optional_kem{none, kem};
  const std::vector optional_unknown{unknown, none};
  EXPECT_EQ(select_lists({optional_kem}), Lists{only_kem});
  EXPECT_EQ(select_lists({optional_unknown}), Lists{only_none});
  EXPECT_EQ(select_lists({optional_kem, absent, only_kem}), (Lists{only_none, absent, only_kem}));
  EXPECT_EQ(select_lists({only_kem, only_kem}), std::nullopt);
  EXPECT_EQ(select_lists({optional_kem, std::vector{unknown}}), std::nullopt);
}

TEST_F(MlKemTest, HybridProposalOutranksAnEarlierOneThatNeedsNoFurtherRoundTrip) {
  std::vector<Proposal> offered = make_proposals(IkePolicy(), 0, DhGroup::x25519);
  offered.push_back(make_proposals(IkePolicy{.groups = {DhGroup::p_384}, .kems = {Kem::ml_kem_768}},
                                   0, DhGroup::p_384)[0]);
  const IkePolicy& policy = gateway.policy.ike;
  EXPECT_EQ(select_proposal(policy, offered, DhGroup::x25519).error().notify.type,
            NotifyType::invalid_ke_payload);
  EXPECT_EQ(select_proposal(policy, offered, DhGroup::p_384)->suite.kem, Kem::ml_kem_768);
  // Without INTERMEDIATE_EXCHANGE_SUPPORTED:
  EXPECT_EQ(select_sa_init_proposal(policy, {.proposals = offered}, DhGroup::p_384)->suite.kem,
            Kem::none);
}

TEST_F(MlKemTest, PeerWithoutMlKemConnectsAndIsOfferedNoneInIkeRekeys) {
  peer.policy.ike.kems = {Kem::none};
  start_handshake(gateway);
  run_until_idle();
  peer.policy.ike.kems = std::exchange(peer.policy.esp.kems, {Kem::none});
  gateway.start_ike_rekey();
  run_until_idle();
  gateway.start_child_rekey();
  run_until_idle();
  EXPECT_EQ(gateway.get_event_reason(EventKind::ike_sa_rekeyed), "aes256gcm16-prfsha256-x25519");
  EXPECT_THAT(gateway.get_event_reason(EventKind::child_rekeyed), HasSubstr("x25519-esn"));
}

TEST_F(MlKemTest, RequirementRefusesAHandshakeWhoseSuitePrecededIt) {
  peer.policy.ike.kems = {Kem::none};
  start_handshake(peer);
  deliver_from(peer);
  gateway.policy.ike.kems = {Kem::ml_kem_768};
  run_until_idle();
  EXPECT_TRUE(gateway.session.is_empty());
  EXPECT_EQ(get_last_cause(gateway), ml_kem_missing_cause);
}

TEST_F(MlKemTest, RequirementRefusesARekeyWithoutMlKemInEitherDirection) {
  for (const bool is_gateway_initiator : {false, true}) {
    HybridPair pair;
    pair.gateway.policy.ike.kems = {Kem::ml_kem_768};
    pair.connect_peer();
    pair.peer.policy.ike.kems = {Kem::none};
    (is_gateway_initiator ? pair.gateway : pair.peer).start_ike_rekey();
    pair.run_until_idle();
    EXPECT_EQ(pair.gateway.count_events(EventKind::ike_sa_rekeyed), 0);
    EXPECT_EQ(get_last_cause(pair.gateway), ml_kem_missing_cause);
  }
}

TEST_F(MlKemTest, RemovingMlKemFromTheRequestInTransitFailsAuthentication) {
  start_handshake(peer);
  for (int request_count = 0; request_count < 2; ++request_count) {  // The second has only ML-KEM.
    Bytes& message = peer.output_queue.front().payload;
    Payloads request = parse_plain_message(message).value();
    request.proposals = make_proposals(IkePolicy(), 0, DhGroup::x25519);
    message = encode_plain_message(parse_header(message).value(), request);
    for (SessionHost* sender : {&peer, &gateway}) deliver_from(*sender);
  }
  run_until_idle();
  EXPECT_EQ(gateway.count_events(EventKind::authentication_failed), 1);
  EXPECT_TRUE(gateway.session.is_empty());
}

class HalfOpenMlKemTest : public MlKemTest {
 protected:
  HalfOpenMlKemTest() {
    start_handshake(peer);
    deliver_from(peer);
    peer_keys_ = get_sa().get_keys();
    peer_keys_.local_role = Role::initiator;
  }

  HalfOpenSa& get_sa() { return gateway.half_open_sas.at(0); }
  Bytes encrypt_request(ExchangeType type, MessageId message_id, const Payloads& payloads) {
    return encrypt_message(peer_keys_, make_header(peer_keys_, type, message_id, false),
                           encode_payloads(payloads, type), /*aead_iv=*/0, peer.random);
  }
  bool accepts_auth_under_first_keys() {
    const Payloads request{.initiator_id_body = encode_identity(peer.policy.local_id)};
    return get_sa().read_auth_request(encrypt_request(ExchangeType::ike_auth, 1, request)) ||
           get_sa().read_auth_request(encrypt_request(ExchangeType::ike_auth, 2, request));
  }

  IkeSaKeys peer_keys_;
};

TEST_F(HalfOpenMlKemTest, IntermediateExchangeCannotBeSkipped) {
  EXPECT_FALSE(accepts_auth_under_first_keys());
  run_until_idle();
  EXPECT_TRUE(can_carry_traffic());
  EXPECT_FALSE(accepts_auth_under_first_keys());
}

TEST_F(HalfOpenMlKemTest, InvalidEncapsulationKeyEndsTheHandshake) {
  const Bytes request = encrypt_request(ExchangeType::ike_intermediate, intermediate_message_id,
                                        {.key_exchange = {DhGroup{36}, Bytes(1184, 0xff)}});
  EXPECT_THAT(get_sa().answer_intermediate(request, gateway.random).error().message,
              HasSubstr("coefficient"));
  EXPECT_FALSE(accepts_auth_under_first_keys());
  run_until_idle();
  EXPECT_THAT(peer.get_event_reason(EventKind::negotiation_failed), HasSubstr("INVALID_SYNTAX"));
  EXPECT_TRUE(peer.session.is_empty());
}

TEST_F(HalfOpenMlKemTest, RetransmittedRequestGetsTheSameResponseOnce) {
  deliver_from(gateway);
  const std::deque<Datagram> request = peer.output_queue;
  ASSERT_THAT(request, SizeIs(2));
  deliver_message(peer);
  const std::deque<Datagram> response = std::exchange(gateway.output_queue, {});
  peer.output_queue = request;
  deliver_message(peer);
  ASSERT_THAT(gateway.output_queue, SizeIs(response.size()));
  EXPECT_EQ(gateway.output_queue.front().payload, response.front().payload);
  run_until_idle();
  EXPECT_TRUE(can_carry_traffic());
}

// Bit n of order selects the sender of the nth message, if both have one.
void cross_rekeys(HybridPair& pair, bool peer_rekeys_ike, bool gateway_rekeys_ike, unsigned order) {
  peer_rekeys_ike ? pair.peer.start_ike_rekey() : pair.peer.start_child_rekey();
  gateway_rekeys_ike ? pair.gateway.start_ike_rekey() : pair.gateway.start_child_rekey();
  for (; !pair.peer.output_queue.empty() || !pair.gateway.output_queue.empty(); order >>= 1U) {
    const bool is_from_peer =
        pair.gateway.output_queue.empty() || (!pair.peer.output_queue.empty() && (order & 1U) != 0);
    SessionHost& sender = is_from_peer ? pair.peer : pair.gateway;
    // A lost message is retransmitted later, which reorders it.
    if ((order & 0x20U) != 0) {
      sender.output_queue.pop_front();
    } else {
      pair.deliver_from(sender);
    }
    ASSERT_TRUE(pair.can_carry_traffic());
  }
}

TEST_F(MlKemTest, CrossedRekeysOfEachKindConvergeUnderReorderingAndLoss) {
  for (unsigned variant = 0; variant < 4 * 40; ++variant) {
    SCOPED_TRACE(fmt::format("variant={}", variant));
    HybridPair pair(variant);
    pair.connect_peer();
    const auto order = pair.peer.random.generate_integer<std::uint16_t>();
    ASSERT_NO_FATAL_FAILURE(cross_rekeys(pair, (variant & 1U) != 0, (variant & 2U) != 0,
                                         variant % 3 == 0 ? order & 0x1fU : order));
    pair.expect_convergence();
  }
}

TEST_F(MlKemTest, OnlyTheWinnerOfACollisionSendsFollowUp) {
  std::set<bool> outcomes;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    HybridPair pair(seed);
    pair.connect_peer();
    pair.peer.start_ike_rekey();
    pair.gateway.start_ike_rekey();
    for (SessionHost* sender : {&pair.peer, &pair.gateway, &pair.peer, &pair.gateway})
      pair.deliver_message(*sender);
    pair.peer.run_due_timeout();
    pair.gateway.run_due_timeout();
    const bool is_peer_winner = !pair.peer.output_queue.empty();
    EXPECT_EQ(get_next_exchange(is_peer_winner ? pair.peer : pair.gateway),
              ExchangeType::ike_followup_ke);
    EXPECT_THAT((is_peer_winner ? pair.gateway : pair.peer).output_queue, IsEmpty());
    outcomes.insert(is_peer_winner);
    pair.expect_convergence();
    EXPECT_EQ(pair.gateway.count_events(EventKind::ike_sa_rekeyed), 1);
  }
  EXPECT_THAT(outcomes, SizeIs(2));
}

class IncompleteChildTest : public MlKemTest {
 protected:
  // The peer's IKE_FOLLOWUP_KE request is then in its queue.
  IncompleteChildTest() {
    connect_peer();
    peer.start_child_rekey();
    deliver_message(peer);
    deliver_message(gateway);
  }
};

TEST_F(IncompleteChildTest, NeitherEndHasTheChildBeforeFollowUp) {
  EXPECT_EQ(get_next_exchange(peer), ExchangeType::ike_followup_ke);
  EXPECT_THAT(gateway.session.get_children(), SizeIs(1));
  EXPECT_THAT(peer.session.get_children(), SizeIs(1));
  EXPECT_THAT(peer.session.get_pending_inbound_spis(), SizeIs(1));
}

TEST_F(IncompleteChildTest, LateFollowUpGetsStateNotFoundAndTheRekeyIsRepeated) {
  advance_clocks(30s);
  ASSERT_TRUE(gateway.run_due_timeout());
  deliver_message(peer);
  deliver_message(gateway);
  EXPECT_THAT(gateway.get_event_reason(EventKind::rekey_postponed), HasSubstr("STATE_NOT_FOUND"));
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 0);
  run_for(3s);
  EXPECT_EQ(peer.count_events(EventKind::child_rekeyed), 1);
  expect_convergence();
}

TEST_F(IncompleteChildTest, AbandonedExchangePostponesLocalRekeysForThirtySeconds) {
  gateway.start_ike_rekey();
  EXPECT_THAT(gateway.output_queue, IsEmpty());
  advance_clocks(30s);
  ASSERT_TRUE(gateway.run_due_timeout());
  EXPECT_EQ(get_next_exchange(gateway), ExchangeType::create_child_sa);
  expect_convergence();
}

TEST_F(IncompleteChildTest, ChildThatWasDeletedMeanwhileGetsNoSuccessor) {
  gateway.start_child_deletion(gateway.get_outbound_children().at(0).sa_id());
  run_until_idle();
  EXPECT_THAT(gateway.get_outbound_children(), IsEmpty());
  EXPECT_THAT(peer.get_outbound_children(), IsEmpty());
}

TEST_F(IncompleteChildTest, ChildWhosePrefixesWereRemovedMeanwhileIsRefused) {
  gateway.policy.remote_prefixes = parse_prefixes({"10.7.0.0/24"});
  run_until_idle();
  EXPECT_THAT(peer.get_event_reason(EventKind::negotiation_failed), HasSubstr("TS_UNACCEPTABLE"));
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 0);
}

class PpkTest : public testing::Test, public HybridPair {};

TEST_F(PpkTest, KeysDependOnThePpkThroughRekeys) {
  HybridPair without_ppk;
  without_ppk.connect_peer();
  set_ppk(peer, "key");
  set_ppk(gateway, "key");
  connect_peer();
  ASSERT_TRUE(can_carry_traffic());
  const IkeSaKeys& keys = *gateway.session.find_active_keys();
  const IkeSaKeys& other_keys = *without_ppk.gateway.session.find_active_keys();
  EXPECT_TRUE(std::ranges::equal(keys.get_encryption_key(Role::initiator),
                                 other_keys.get_encryption_key(Role::initiator)));
  EXPECT_NE(gateway.session.get_children().at(0).inbound_key(),
            without_ppk.gateway.session.get_children().at(0).inbound_key());

  gateway.start_ike_rekey();
  expect_convergence();
  EXPECT_TRUE(gateway.session.find_active_keys()->has_ppk);
}

TEST_F(PpkTest, MismatchIsRefusedWithItsCause) {
  struct Mismatch {
    std::string_view peer_ppk, gateway_ppk, expected_cause;
  };
  for (const auto& [peer_ppk, gateway_ppk, expected_cause] :
       {Mismatch{"", "key", "ppk_missing"}, Mismatch{"key", "", "unexpected_ppk"},
        Mismatch{"other", "key", "wrong_ppk"}}) {
    HybridPair pair;
    if (!peer_ppk.empty()) set_ppk(pair.peer, peer_ppk);
    if (!gateway_ppk.empty()) set_ppk(pair.gateway, gateway_ppk);
    pair.connect_peer();
    EXPECT_EQ(get_last_cause(pair.gateway), expected_cause);
    EXPECT_TRUE(pair.gateway.session.is_empty());
    EXPECT_TRUE(pair.peer.session.is_empty());
  }
}

TEST_F(PpkTest, InitiatorAbortsIfTheResponseLacksUsePpk) {
  set_ppk(gateway, "key");
  gateway.policy.ike.announces_ppk = false;
  start_handshake(gateway);
  run_until_idle();
  EXPECT_EQ(get_last_cause(gateway), "ppk_missing");
  EXPECT_TRUE(gateway.session.is_empty());
}

}  // namespace
}  // namespace ipsecgw::ike
