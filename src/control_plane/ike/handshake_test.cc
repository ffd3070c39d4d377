#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/ike/limits.h"
#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class HandshakeTest : public testing::Test, public SessionPair {};

TEST_F(HandshakeTest, EstablishesInFourMessagesWithOneStoreWriteAtTheGateway) {
  gateway.policy.inbound_spis = {make_inbound_spi(77, 0), spi_slot_count};
  start_handshake(peer);
  deliver_from(peer);
  deliver_from(gateway);
  EXPECT_TRUE(gateway.session.is_empty());

  const Effects effects = deliver_from(peer);
  EXPECT_TRUE(effects.must_store);
  EXPECT_TRUE(effects.must_install);
  deliver_from(gateway);

  ASSERT_TRUE(can_carry_traffic());
  EXPECT_EQ(gateway.store_revision, 1);
  EXPECT_EQ(get_tunnel_index(gateway.session.get_children()[0].inbound_spi()), 77);
  EXPECT_EQ(gateway.session.get_path()->remote, (Endpoint{peer.address, 4500}));
  EXPECT_EQ(gateway.session.get_next_deadline(gateway.current_time, gateway.wall_time),
            std::nullopt);
}

TEST_F(HandshakeTest, NegotiatesEverySuite) {
  const IkePolicy all;
  for (const Cipher cipher : all.ciphers) {
    for (std::size_t index = 0; index < 3; ++index) {
      SessionPair pair;
      const Integrity integrity = all.integrity_algorithms[index];
      pair.peer.policy.ike = {{cipher}, {all.prfs[index]}, {integrity}, {all.groups[index]}};
      pair.connect_peer();
      const IkeSuite suite{cipher, all.prfs[index],
                           get_properties(cipher).is_aead ? Integrity::none : integrity,
                           all.groups[index]};
      EXPECT_TRUE(pair.can_carry_traffic()) << suite.to_string();
      EXPECT_THAT(pair.gateway.get_event_reason(EventKind::ike_sa_established),
                  HasSubstr(suite.to_string()));
    }
  }
}

TEST_F(HandshakeTest, FollowsThePeersEspCipherAndEsnMode) {
  peer.policy.esp = {.ciphers = {Cipher::aes_128_gcm}, .esn_modes = {Esn::disabled}};
  connect_peer();
  ASSERT_TRUE(can_carry_traffic());
  const proto::ChildSaParameters child = gateway.session.get_children()[0];
  EXPECT_EQ(child.cipher(), proto::ESP_CIPHER_AES_128_GCM);
  EXPECT_FALSE(child.uses_esn());
  EXPECT_THAT(child.inbound_key(), SizeIs(16 + 4));
  EXPECT_NE(child.inbound_key(), child.outbound_key());
}

TEST_F(HandshakeTest, RetriesWithCookieAndGroupDespiteDuplicateRefusals) {
  gateway.requires_cookie = true;
  gateway.policy.ike.groups = {DhGroup::p_256};
  start_handshake(peer);
  for (const auto cause :
       {SaInitRefusal::Cause::cookie_required, SaInitRefusal::Cause::other_group_required}) {
    deliver_from(peer);
    EXPECT_EQ(gateway.sa_init_refusals.back().cause, cause);
    EXPECT_THAT(gateway.half_open_sas, IsEmpty());
    const Datagram refusal = take_datagram(gateway);
    peer.receive_datagram(refusal);
    EXPECT_THAT(peer.receive_datagram(refusal).datagrams, IsEmpty());
  }
  run_until_idle();
  EXPECT_TRUE(can_carry_traffic());
  EXPECT_THAT(gateway.sa_init_refusals, SizeIs(2));
}

TEST_F(HandshakeTest, AcceptsCookieOnlyFromItsAddressAndInItsMinute) {
  gateway.requires_cookie = true;
  start_handshake(peer);
  deliver_from(peer);
  deliver_from(gateway);
  const Datagram request = take_datagram(peer);

  Datagram from_other_address = request;
  from_other_address.path.remote.address = IpAddress::parse("203.0.113.8").value();
  gateway.receive_datagram(from_other_address);
  gateway.wall_time += 1min;
  gateway.receive_datagram(request);
  EXPECT_THAT(gateway.half_open_sas, IsEmpty());

  gateway.wall_time -= 1min;
  gateway.receive_datagram(request);
  EXPECT_THAT(gateway.half_open_sas, SizeIs(1));
}

TEST_F(HandshakeTest, AuthenticatesPeerThatGetsTheCookiesOfTwoMinutes) {
  gateway.requires_cookie = true;
  start_handshake(peer);
  const Datagram request = take_datagram(peer);
  gateway.receive_datagram(request);
  gateway.wall_time += 1min;
  gateway.receive_datagram(request);
  deliver_from(gateway);

  run_until_idle();

  EXPECT_EQ(peer.count_events(EventKind::authentication_failed), 0);
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(HandshakeTest, NamesOfferedAndAllowedIkeProposals) {
  peer.policy.ike = {
      {Cipher::aes_128_cbc}, {Prf::hmac_sha256}, {Integrity::hmac_sha256}, {DhGroup::p_256}};
  gateway.policy.ike.ciphers = {Cipher::aes_256_gcm};
  connect_peer();
  EXPECT_THAT(gateway.sa_init_refusals.at(0).reason,
              HasSubstr("offered aes128-sha256-prfsha256-ecp256; allowed aes256gcm16-prfsha256/"));
  EXPECT_THAT(peer.get_event_reason(EventKind::negotiation_failed),
              HasSubstr("NO_PROPOSAL_CHOSEN"));
  EXPECT_TRUE(peer.session.is_empty());
}

TEST_F(HandshakeTest, ReadsIdentitiesAndTestsCandidateKeysBeforeTheTunnelIsKnown) {
  start_handshake(peer);
  deliver_from(peer);
  deliver_from(gateway);
  const HalfOpenSa& sa = gateway.half_open_sas.at(0);
  const auto request = sa.read_auth_request(take_datagram(peer).payload);
  ASSERT_TRUE(request.has_value());
  EXPECT_EQ(request->initiator_id, peer.policy.local_id);
  EXPECT_EQ(request->responder_id, gateway.policy.local_id);
  EXPECT_FALSE(sa.verify_psk(*request, as_byte_span("another tenant's key")));
  EXPECT_TRUE(sa.verify_psk(*request, peer.policy.psk));
}

TEST_F(HandshakeTest, WrongKeyChangesNothingInAnEstablishedTunnel) {
  connect_peer();
  const SecretBytes state = gateway.session.serialize_state();
  peer.session = {};
  peer.policy.psk.push_back('x');
  connect_peer();
  EXPECT_THAT(gateway.get_event_reason(EventKind::authentication_failed),
              HasSubstr("pre-shared key"));
  EXPECT_THAT(peer.get_event_reason(EventKind::authentication_failed),
              HasSubstr("AUTHENTICATION_FAILED"));
  EXPECT_TRUE(peer.session.is_empty());
  EXPECT_EQ(gateway.session.serialize_state(), state);
}

TEST_F(HandshakeTest, NamesTypeAndValueOfAnUnexpectedIdentity) {
  peer.policy.local_id = Identity::parse("192.168.1.2").value();
  connect_peer();
  EXPECT_THAT(gateway.get_event_reason(EventKind::authentication_failed),
              HasSubstr("ID_IPV4_ADDR 192.168.1.2, expected office.acme.example"));
  EXPECT_TRUE(gateway.session.is_empty());
}

TEST_F(HandshakeTest, AcceptsTheRightIdentityUnderAnotherType) {
  peer.policy.local_id = Identity::parse("keyid:Office.Acme.Example").value();
  connect_peer();
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(HandshakeTest, InitiatorDeletesTheSaOfAnUnexpectedResponder) {
  peer.policy.remote_id = Identity::parse("other.example").value();
  connect_peer();
  EXPECT_EQ(peer.count_events(EventKind::authentication_failed), 1);
  EXPECT_EQ(peer.count_events(EventKind::child_created), 0);
  EXPECT_TRUE(peer.session.is_empty());
  EXPECT_TRUE(gateway.session.is_empty());
}

TEST_F(HandshakeTest, NarrowsSelectorsOfBothFamilies) {
  peer.policy.local_prefixes = parse_prefixes({"0.0.0.0/0", "::/0"});
  peer.policy.remote_prefixes = parse_prefixes({"10.2.0.128/25", "10.9.0.0/16"});
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/24", "2001:db8::/64"});
  connect_peer();
  EXPECT_TRUE(can_carry_traffic());
  EXPECT_THAT(gateway.get_event_reason(EventKind::child_created),
              testing::EndsWith("local 10.2.0.128/25, remote 10.1.0.0/24 2001:db8::/64"));
}

TEST_F(HandshakeTest, KeepsTheIkeSaIfNoSelectorIsAllowed) {
  peer.policy.local_prefixes = parse_prefixes({"10.7.0.0/24"});
  connect_peer();
  EXPECT_THAT(
      gateway.get_event_reason(EventKind::negotiation_failed),
      AllOf(HasSubstr("TS_UNACCEPTABLE"), HasSubstr("10.7.0.0/24"), HasSubstr("10.1.0.0/24")));
  for (const SessionHost* host : {&peer, &gateway}) {
    EXPECT_FALSE(host->session.is_established());
    EXPECT_FALSE(host->session.is_empty());
  }
}

TEST_F(HandshakeTest, CarriesThreeByTwoPrefixesAsOneChildOrAsSix) {
  for (const bool uses_six_children : {false, true}) {
    SessionPair pair;
    pair.peer.policy.creates_child_per_prefix_pair = uses_six_children;
    pair.peer.policy.local_prefixes = pair.gateway.policy.remote_prefixes =
        parse_prefixes({"10.1.0.0/24", "10.1.2.0/24", "10.1.4.0/24"});
    pair.peer.policy.remote_prefixes = pair.gateway.policy.local_prefixes =
        parse_prefixes({"10.2.0.0/24", "10.2.2.0/24"});
    pair.connect_peer();
    ASSERT_TRUE(pair.can_carry_traffic(uses_six_children ? 6 : 1));
    int path_count = 0;
    for (const auto& child : pair.gateway.get_outbound_children()) {
      path_count += child.local_selectors_size() * child.remote_selectors_size();
    }
    EXPECT_EQ(path_count, 6);
  }
}

TEST_F(HandshakeTest, EncapsulatesOnlyAcrossNatUnlessForced) {
  for (const bool has_nat : {false, true}) {
    SessionPair pair;
    pair.peer.policy.ike.forces_encapsulation = false;
    pair.gateway.policy.ike.forces_encapsulation = false;
    pair.start_handshake(pair.peer);
    if (has_nat) pair.peer.output_queue.front().path.local.port = 61000;
    pair.deliver_from(pair.peer);
    pair.gateway.output_queue.front().path.remote.port = 500;
    pair.run_until_idle();
    EXPECT_TRUE(pair.can_carry_traffic());
    EXPECT_EQ(pair.peer.session.uses_encapsulation(), has_nat);
    EXPECT_EQ(pair.gateway.session.uses_encapsulation(), has_nat);
  }
  peer.policy.ike.forces_encapsulation = false;
  connect_peer();
  EXPECT_TRUE(peer.session.uses_encapsulation());
}

TEST_F(HandshakeTest, RetransmittedAuthGetsTheStoredResponse) {
  start_handshake(peer);
  deliver_from(peer);
  deliver_from(gateway);
  const Datagram request = take_datagram(peer);
  const Effects first = gateway.receive_datagram(request);
  const Effects second = gateway.receive_datagram(request);
  EXPECT_EQ(second.datagrams.at(0).payload, first.datagrams.at(0).payload);
  EXPECT_FALSE(second.must_store);
  EXPECT_TRUE(second.must_install);
}

TEST_F(HandshakeTest, NeverAcceptsOneHandshakeTwice) {
  std::vector<Datagram> auth_requests;
  for (int index = 0; index < 40; ++index) {  // More than the history lists.
    peer.session = {};
    start_handshake(peer);
    deliver_from(peer);
    deliver_from(gateway);
    auth_requests.push_back(take_datagram(peer));
    gateway.receive_datagram(auth_requests.back());
    run_until_idle();
    ASSERT_TRUE(can_carry_traffic());
  }
  gateway.run_step(&Session::delete_all_sas);
  run_until_idle();
  for (const Datagram& request : auth_requests) {
    EXPECT_THAT(gateway.receive_datagram(request).datagrams, IsEmpty());
    ASSERT_TRUE(gateway.session.is_empty());
  }
}

TEST_F(HandshakeTest, InitialContactReplacesOlderSasAtOnce) {
  connect_peer();
  peer.session = {};
  connect_peer();
  EXPECT_TRUE(can_carry_traffic());
  EXPECT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
  EXPECT_THAT(gateway.get_event_reason(EventKind::ike_sa_deleted), HasSubstr("INITIAL_CONTACT"));
}

TEST_F(HandshakeTest, RestartWithoutInitialContactResumesAfterOneRetransmissionTimeout) {
  gateway.fails_over_before_each_message = false;
  connect_peer();
  peer.session = {};
  peer.policy.sends_initial_contact = false;
  connect_peer();
  run_for(gateway.policy.retransmission_timeout);
  EXPECT_TRUE(can_carry_traffic());
  run_for(3min);
  EXPECT_TRUE(can_carry_traffic());
  EXPECT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
  EXPECT_THAT(gateway.session.get_children(), SizeIs(1));
}

TEST_F(HandshakeTest, AbandonedHandshakesNeitherDisplaceTheLiveSaNorStay) {
  gateway.fails_over_before_each_message = false;
  std::vector<Datagram> auth_requests;
  while (auth_requests.size() <= max_established_ike_sa_count) {
    start_handshake(peer);
    deliver_from(peer);
    deliver_from(gateway);
    auth_requests.push_back(take_datagram(peer));
    peer.session = {};
  }
  connect_peer();

  gateway.policy.may_be_abandoned = true;
  for (const Datagram& request : auth_requests) gateway.receive_datagram(request);
  is_partitioned = true;
  run_for(5s);
  EXPECT_TRUE(can_carry_traffic());

  is_partitioned = false;
  run_for(3min);
  EXPECT_TRUE(can_carry_traffic());
  EXPECT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
}

TEST_F(HandshakeTest, ResponseFromBeforeARestartDoesNotProveTheOldSaLive) {
  gateway.fails_over_before_each_message = false;
  connect_peer();
  gateway.run_step(&Session::check_liveness);
  deliver_from(gateway);
  const Datagram late_response = take_datagram(peer);
  peer.session = {};
  peer.policy.sends_initial_contact = false;
  connect_peer();

  gateway.receive_datagram(late_response);
  run_for(gateway.policy.retransmission_timeout);

  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(HandshakeTest, MakeBeforeBreakReauthenticationHasNoGap) {
  connect_peer();
  start_handshake(peer);
  deliver_from(peer);
  deliver_from(gateway);
  deliver_from(peer);
  take_datagram(gateway);  // The IKE_AUTH response is lost.
  ASSERT_THAT(gateway.session.get_children(), SizeIs(2));
  EXPECT_TRUE(can_carry_traffic());
  run_for(5s);
  EXPECT_THAT(peer.session.get_children(), SizeIs(2));
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(HandshakeTest, PeerThatReopensEachDeletedIkeSaIsRefusedForFiveSeconds) {
  gateway.fails_over_before_each_message = false;
  const auto open_ike_sas = [&](std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      peer.address = IpAddress::parse(index % 2 == 0 ? "203.0.113.7" : "203.0.113.8").value();
      start_handshake(peer);
      for (SessionHost* sender : {&peer, &gateway, &peer, &gateway}) deliver_from(*sender);
      peer.output_queue.clear();  // The peer has the same limit, but its own DELETE is lost.
      run_until_idle();
    }
    return gateway.count_events(EventKind::child_created);
  };
  ASSERT_EQ(open_ike_sas(7), 7U);

  EXPECT_EQ(open_ike_sas(1), 7U);
  EXPECT_THAT(gateway.get_event_reason(EventKind::negotiation_failed),
              testing::HasSubstr("the device reopens each IKE SA"));
  EXPECT_EQ(gateway.session.get_local_ike_spis().size(), max_established_ike_sa_count);

  run_for(5s);
  EXPECT_EQ(open_ike_sas(4), 11U);
  peer.session = {};
  peer.fails_over_before_each_message = false;
  EXPECT_EQ(open_ike_sas(1), 12U) << "a handshake with INITIAL_CONTACT was refused";
}

TEST_F(HandshakeTest, BothEndsInitiateAtOnceAndTheSaCountStaysBounded) {
  for (int round = 0; round < 10; ++round) {
    start_handshake(peer);
    start_handshake(gateway);
    for (int message_index = 0; message_index < 4; ++message_index) {
      deliver_from(peer);
      deliver_from(gateway);
    }
    run_for(1min);
    ASSERT_TRUE(can_carry_traffic()) << "round=" << round;
    EXPECT_LE(gateway.session.get_local_ike_spis().size(), max_established_ike_sa_count);
    EXPECT_LE(gateway.session.get_children().size(), max_established_ike_sa_count);
  }
}

}  // namespace
}  // namespace ipsecgw::ike
