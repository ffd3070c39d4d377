// Messages that the core itself would never send: another implementation's, and malformed ones.
#include "control_plane/ike/message.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/ike/nat_detection.h"
#include "control_plane/ike/testing/session_pair.h"
#include "shared/common/testing/hex.h"

namespace ipsecgw::ike {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// Captured from strongSwan 5.9.8 with its default proposals, from 203.0.113.7 to 192.0.2.1.
Datagram make_strongswan_sa_init() {
  return {
      {Endpoint::parse("192.0.2.1:500").value(), Endpoint::parse("203.0.113.7:500").value()},
      decode_hex(
          "0011d6d750149329000000000000000021202208000000000000037c220002bc02000148010100220300000c"
          "0100000c800e00800300000c0100000c800e00c00300000c0100000c800e01000300000c0100000d800e0080"
          "0300000c0100000d800e00c00300000c0100000d800e01000300000c01000017800e00800300000c01000017"
          "800e00c00300000c01000017800e01000300000c01000018800e00800300000c01000018800e00c00300000c"
          "01000018800e01000300000801000003030000080300000c030000080300000d030000080300000e03000008"
          "030000020300000802000005030000080200000603000008020000070300000802000002030000080400001f"
          "0300000804000020030000080400001303000008040000140300000804000015030000080400001c03000008"
          "0400001d030000080400001e030000080400000f030000080400001003000008040000110300000804000012"
          "000000080400000e00000170020100240300000c01000014800e00800300000c01000014800e00c00300000c"
          "01000014800e01000300000c01000010800e00800300000c01000010800e00c00300000c01000010800e0100"
          "030000080100001c0300000c01000013800e00800300000c01000013800e00c00300000c01000013800e0100"
          "0300000c01000012800e00800300000c01000012800e00c00300000c01000012800e01000300000c0100000f"
          "800e00800300000c0100000f800e00c00300000c0100000f800e01000300000c0100000e800e00800300000c"
          "0100000e800e00c00300000c0100000e800e0100030000080200000503000008020000060300000802000007"
          "0300000802000002030000080400001f03000008040000200300000804000013030000080400001403000008"
          "04000015030000080400001c030000080400001d030000080400001e030000080400000f0300000804000010"
          "03000008040000110300000804000012000000080400000e28000028001f0000f44560c5c524cc20939a31ae"
          "e36be7354fc897bf0445961dd1a357c6baa9eb5f290000240c9e1398e4ae6c57f8ff0085fec937e8475ed976"
          "3deff14421781cc7b3c6a4952900001c00004004dad9099e8b548f3d7da7e4549c683a25c89646a12900001c"
          "0000400572cf573b599b2cb51bd432fefbeb41ada1d6d44b290000080000402e290000100000402f00020003"
          "000400050000000800004016")};
}

void truncate_message(Bytes& message, std::size_t size) {
  write_big_endian(&message.at(24), static_cast<std::uint32_t>(size));
  message.resize(size);
}

TEST(ForeignSaInitTest, SelectsFromStrongswansDefaultsAndComputesTheSameNatHash) {
  const Datagram datagram = make_strongswan_sa_init();
  const auto request = screen_sa_init(datagram, {}, std::nullopt);
  ASSERT_TRUE(request.has_value());
  EXPECT_EQ(request->selection.suite.to_string(), "aes256-sha256-prfsha256-x25519");
  // Only the destination hash is comparable: with user-space ESP, strongSwan forces encapsulation.
  const Path sender_path{datagram.path.remote, datagram.path.local};
  EXPECT_EQ(
      make_nat_notifies(parse_header(datagram.payload).value(), sender_path, false).at(1).data,
      request->payloads.find_notify(NotifyType::nat_detection_destination_ip)->data);
}

TEST(ForeignSaInitTest, RefusesAPeerWithoutNatTraversal) {
  Datagram datagram = make_strongswan_sa_init();
  Payloads payloads = parse_plain_message(datagram.payload).value();
  payloads.notifies.clear();
  datagram.payload = encode_plain_message(parse_header(datagram.payload).value(), payloads);
  const auto request = screen_sa_init(datagram, {}, std::nullopt);
  ASSERT_FALSE(request.has_value());
  EXPECT_THAT(request.error().reason, HasSubstr("NAT traversal"));
}

TEST(ForeignSaInitTest, DropsEveryTruncationWithoutAResponse) {
  for (Datagram datagram = make_strongswan_sa_init(); datagram.payload.size() >= Header::size;) {
    truncate_message(datagram.payload, datagram.payload.size() - 1);
    const auto request = screen_sa_init(datagram, {}, std::nullopt);
    ASSERT_FALSE(request.has_value()) << "size=" << datagram.payload.size();
    EXPECT_FALSE(request.error().response.has_value()) << request.error().reason;
  }
}

TEST(ForeignSaInitTest, RejectsAPublicValueOfSmallOrder) {
  SaInitRequest request = screen_sa_init(make_strongswan_sa_init(), {}, std::nullopt).value();
  std::ranges::fill(request.payloads.key_exchange.public_value, 0);
  SeededRandom random(1);
  EXPECT_FALSE(HalfOpenSa::create(request, 0, random).has_value());
}

TEST(ForgedMessageTest, EveryChangedByteAndTruncationIsDropped) {
  for (const Cipher cipher : {Cipher::aes_128_gcm, Cipher::aes_128_cbc}) {
    SessionPair pair;
    pair.peer.policy.ike.ciphers = {cipher};
    pair.connect_peer();
    pair.peer.start_child_rekey();
    const Datagram request = SessionPair::take_datagram(pair.peer);
    for (std::size_t index = 0; index < request.payload.size(); ++index) {
      Datagram changed = request;
      changed.payload[index] ^= 1;
      pair.gateway.receive_datagram(changed);
      truncate_message(changed.payload, index);
      pair.gateway.receive_datagram(changed);
    }
    EXPECT_EQ(pair.gateway.count_events(EventKind::message_dropped), 2 * request.payload.size());
    EXPECT_THAT(pair.gateway.output_queue, IsEmpty());
    EXPECT_EQ(pair.gateway.store_revision, 1);
  }
}

// Sends arbitrary plaintext under the keys of an established IKE SA.
class AuthenticatedMessageTest : public testing::Test, public SessionPair {
 protected:
  AuthenticatedMessageTest() {
    connect_peer();
    gateway.fails_over_before_each_message = false;
    gateway_keys_ = peer_keys_ = gateway.half_open_sas.at(0).get_keys();
    peer_keys_.local_role = Role::initiator;
  }

  Effects send_message(const Header& header, const PayloadChain& chain) {
    return gateway.receive_datagram({gateway.session.get_path().value(),
                                     encrypt_message(peer_keys_, header, chain, 1, peer.random)});
  }
  Effects send_informational(const PayloadChain& chain, MessageId message_id = 2) {
    return send_message(make_header(peer_keys_, ExchangeType::informational, message_id, false),
                        chain);
  }
  [[nodiscard]] Payloads read_response(const Effects& effects) const {
    return parse_payloads(decrypt_message(peer_keys_, effects.datagrams.at(0).payload).value())
        .value();
  }

  // Sends variants of the peer's queued message, each to a copy of the gateway's session.
  void send_variants(const std::function<void(const Effects&)>& check_effects) {
    const Bytes message = take_datagram(peer).payload;
    const PayloadChain chain = decrypt_message(gateway_keys_, message).value();
    const Session session = gateway.session;
    for (std::size_t index = 0; index < chain.bytes.size(); ++index) {
      for (const int value : {0, 0xff, chain.bytes[index] + 1, chain.bytes[index] - 1}) {
        SCOPED_TRACE(fmt::format("index={} value={}", index, value));
        PayloadChain variant = chain;
        variant.bytes[index] = static_cast<std::uint8_t>(value);
        gateway.session = session;
        check_effects(send_message(parse_header(message).value(), variant));
      }
    }
  }

  void expect_selectors_within_policy() const {
    for (const auto& child : gateway.session.get_children()) {
      for (const proto::TrafficSelector& selector : child.remote_selectors()) {
        for (const std::string& bound : {selector.first_address(), selector.last_address()}) {
          EXPECT_TRUE(gateway.policy.remote_prefixes[0].contains(
              IpAddress::from_bytes(as_byte_span(bound)).value()));
        }
      }
    }
  }

  IkeSaKeys peer_keys_;
  IkeSaKeys gateway_keys_;
};

TEST_F(AuthenticatedMessageTest, IgnoresUnknownPayloadsVendorIdsAndStatusNotifications) {
  const Bytes payloads = decode_hex(
      "2b000005aa"          // Unknown, not critical.
      "29800006bbbb"        // Vendor ID, marked critical.
      "000000080000a000");  // Notification 40960.
  EXPECT_THAT(read_response(send_informational({PayloadType{200}, payloads})).notifies, IsEmpty());
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(AuthenticatedMessageTest, NamesAnUnknownCriticalPayloadAndKeepsTheSa) {
  const Payloads response =
      read_response(send_informational({PayloadType{200}, decode_hex("00800004")}));
  ASSERT_THAT(response.notifies, SizeIs(1));
  EXPECT_EQ(response.notifies[0].type, NotifyType::unsupported_critical_payload);
  EXPECT_EQ(response.notifies[0].data, Bytes{200});
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(AuthenticatedMessageTest, MalformedRequestEndsTheIkeSa) {
  const Payloads response =
      read_response(send_informational({PayloadType::notify, decode_hex("00000003")}));
  EXPECT_EQ(response.notifies.at(0).type, NotifyType::invalid_syntax);
  EXPECT_EQ(gateway.get_event_reason(EventKind::negotiation_failed),
            "INVALID_SYNTAX: payload: has length 3, expected at least 4");
  EXPECT_TRUE(gateway.session.is_empty());
}

TEST_F(AuthenticatedMessageTest, InvalidPublicValueInAResponseDeletesTheIkeSa) {
  gateway.start_child_rekey();
  deliver_from(gateway);
  const Bytes message = take_datagram(peer).payload;
  Payloads response = parse_payloads(decrypt_message(gateway_keys_, message).value()).value();
  std::ranges::fill(response.key_exchange.public_value, 0);
  send_message(parse_header(message).value(),
               encode_payloads(response, ExchangeType::create_child_sa));
  run_until_idle();
  EXPECT_TRUE(gateway.session.is_empty());
  EXPECT_TRUE(peer.session.is_empty());
}

TEST_F(AuthenticatedMessageTest, MessageIdNeverWraps) {
  EXPECT_THAT(send_informational({}, 0xffff'fffe).datagrams, SizeIs(1));
  EXPECT_THAT(send_informational({}, 0xffff'ffff).datagrams, IsEmpty());
  EXPECT_THAT(send_informational({}, 0).datagrams, IsEmpty());
}

TEST_F(AuthenticatedMessageTest, EveryVariantOfARekeyRequestGetsAWellFormedResponse) {
  peer.start_child_rekey();
  send_variants([&](const Effects& effects) {
    const Payloads response = read_response(effects);
    EXPECT_EQ(response.proposals.size(), response.find_error() == nullptr ? 1 : 0);
    expect_selectors_within_policy();
  });
}

TEST_F(AuthenticatedMessageTest, EveryVariantOfARekeyResponseEndsTheRequest) {
  gateway.start_child_rekey();
  deliver_from(gateway);
  send_variants([&](const Effects& /*effects*/) {
    EXPECT_THAT(gateway.session.get_pending_inbound_spis(), IsEmpty());
    expect_selectors_within_policy();
  });
}

TEST_F(AuthenticatedMessageTest, RefusesAResponseThatSelectsSeveralSuites) {
  gateway.start_child_rekey();
  deliver_from(gateway);
  const Bytes message = take_datagram(peer).payload;
  std::vector responses(2, parse_payloads(decrypt_message(gateway_keys_, message).value()).value());
  responses[0].proposals.push_back(responses[1].proposals.at(0));
  responses[1].proposals.at(0).ciphers.push_back(Cipher::aes_128_gcm);
  const Session session = gateway.session;
  for (const Payloads& response : responses) {
    gateway.session = session;
    send_message(parse_header(message).value(),
                 encode_payloads(response, ExchangeType::create_child_sa));
  }
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 0);
  EXPECT_EQ(gateway.count_events(EventKind::negotiation_failed), 2);
}

TEST_F(AuthenticatedMessageTest, AnswersNonFirstFragmentsAlsoOnlyIfTheRequestHasIt) {
  peer.start_child_rekey();
  const Bytes message = take_datagram(peer).payload;
  Payloads request = parse_payloads(decrypt_message(gateway_keys_, message).value()).value();
  const Session session = gateway.session;
  for (const bool is_offered : {true, false}) {
    gateway.session = session;
    if (!is_offered) request.notifies.pop_back();
    const Payloads response = read_response(send_message(
        parse_header(message).value(), encode_payloads(request, ExchangeType::create_child_sa)));
    EXPECT_THAT(response.proposals, SizeIs(1));
    EXPECT_EQ(response.find_notify(NotifyType::non_first_fragments_also) != nullptr, is_offered);
  }
}

TEST_F(AuthenticatedMessageTest, EndlessTemporaryFailureDoesNotKeepAnExpiredChild) {
  const std::vector child_ids{gateway.get_outbound_children().at(0).sa_id()};
  gateway.run_step(&Session::apply_usage_limits, child_ids, child_ids);
  gateway.policy.set_request_timeout(30s);
  for (Duration postponement{}; postponement <= 30s; postponement += 3s) {
    ASSERT_TRUE(can_carry_traffic());
    advance_clocks(3s);
    gateway.run_due_timeout();
    const MessageId message_id = parse_header(take_datagram(gateway).payload)->message_id;
    const Header header = make_header(peer_keys_, ExchangeType::create_child_sa, message_id, true);
    send_message(header, encode_payloads({.notifies = {{NotifyType::temporary_failure}}},
                                         header.exchange_type));
  }
  EXPECT_FALSE(gateway.session.is_established());
}

}  // namespace
}  // namespace ipsecgw::ike
