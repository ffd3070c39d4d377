#include <gmock/gmock.h>

#include "control_plane/ike/authentication.h"
#include "control_plane/ike/encoding/wire.h"
#include "control_plane/ike/key_agreement.h"
#include "control_plane/ike/message.h"
#include "control_plane/ike/nat_detection.h"
#include "control_plane/shard/testing/shard_cluster.h"

namespace ipsecgw::ike {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;

// Completes IKE_SA_INIT for a tunnel, and then sends IKE_AUTH requests of the test's choice.
struct InvalidAuthRequestTest : ::testing::Test, ShardCluster {
  InvalidAuthRequestTest() {
    peer.is_paused = true;
    const KeyShare share = KeyShare::generate(DhGroup::x25519, peer_random);
    const Header header = make_header(keys, ExchangeType::ike_sa_init, 0, false);
    Payloads sa_init{.proposals = make_proposals(peer.policy.ike, 0, share.group),
                     .notifies = make_nat_notifies(header, path, true)};
    share.add_to_payloads(sa_init);
    Transcript transcript{encode_plain_message(header, sa_init)};
    transcript.response = send_message(transcript.request);
    const Payloads response = parse_plain_message(transcript.response).value();
    const KeyAgreement agreement = agree_on_keys(share, Role::initiator, response).value();
    transcript.nonces = agreement.nonces;
    keys.responder_spi = parse_header(transcript.response)->responder_spi;
    keys.suite = select_proposal(peer.policy.ike, response.proposals, share.group)->suite;
    keys.derive_material(agreement.shared_secret, agreement.nonces, nullptr);
    request.responder_id_body = encode_identity(peer.policy.remote_id);
    add_local_authentication(peer.policy, keys, transcript, nullptr, request);
  }

  Bytes send_message(const Bytes& message) {
    peer.received_datagrams.clear();
    send_from_peer({path, message});
    loop.run_for(100ms);
    return peer.received_datagrams.at(0).payload;
  }
  Payloads send_chain(const PayloadChain& chain) {
    const Header header =
        make_header(keys, ExchangeType::ike_auth, keys.get_auth_message_id(), false);
    const Bytes response = send_message(encrypt_message(keys, header, chain, 1, peer_random));
    return parse_payloads(decrypt_message(keys, response).value()).value();
  }
  Payloads send_request() { return send_chain(encode_payloads(request, ExchangeType::ike_auth)); }

  void prohibit_nat(std::uint16_t source_port) {
    WireWriter writer;
    writer.write_bytes(path.local.address.get_bytes());
    writer.write_bytes(path.remote.address.get_bytes());
    for (const std::uint16_t port : {source_port, path.remote.port}) {
      writer.write_integer<std::uint16_t>(port);
    }
    request.notifies.push_back({NotifyType::no_nats_allowed, writer.take_output()});
  }

  TestPeer& peer = connect_tunnel(1);
  const Path path = peer.sent_datagrams.back().path;
  SeededRandom peer_random{7};
  IkeSaKeys keys{.local_role = Role::initiator, .initiator_spi = 7};
  Payloads request;
};

TEST_F(InvalidAuthRequestTest, NamesAnUnknownCriticalPayloadAndNeverChangesThatResponse) {
  const auto is_refusal =
      ElementsAre(FieldsAre(NotifyType::unsupported_critical_payload, Bytes{200}, 0));
  EXPECT_THAT(send_chain({PayloadType{200}, {0, 0x80, 0, 4}}).notifies, is_refusal);
  EXPECT_THAT(send_chain({}).notifies, is_refusal) << "another plaintext would reuse the IV";
  EXPECT_THAT(send_request().notifies, is_refusal);
}

TEST_F(InvalidAuthRequestTest, AnswersAMissingIdentityWithInvalidSyntax) {
  request.initiator_id_body.clear();
  EXPECT_EQ(send_request().notifies.at(0).type, NotifyType::invalid_syntax);
}

TEST_F(InvalidAuthRequestTest, RefusesARequestThatCrossedAProhibitedNat) {
  prohibit_nat(/*source_port=*/1);
  const Payloads response = send_request();
  EXPECT_EQ(response.notifies.at(0).type, NotifyType::unexpected_nat_detected);
  EXPECT_TRUE(response.auth_body.empty());
}

TEST_F(InvalidAuthRequestTest, AuthenticatesARequestWhoseNatProhibitionHolds) {
  prohibit_nat(path.local.port);
  EXPECT_FALSE(send_request().auth_body.empty());
}

}  // namespace
}  // namespace ipsecgw::ike
