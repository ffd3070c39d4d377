// The CERT and AUTH payloads of a peer, and the PEM text that a tenant uploads.
#include "control_plane/ike/authentication.h"
#include "control_plane/ike/signature_auth.h"
#include "control_plane/ike/testing/test_authority.h"
#include "fuzz/fuzz_target.h"
#include "shared/crypto/pem.h"

namespace ipsecgw::fuzz {
namespace {

enum InputKind : std::uint8_t { certificate, auth_body, pem_text, kind_count };

constexpr crypto::KeyType key_type = crypto::KeyType::p_256;

const ike::TestAuthority& get_authority() {
  static const ike::TestAuthority authority(WallTime(std::chrono::years(57)));
  return authority;
}

void parse_pem(std::string_view text) {
  const auto blocks = crypto::decode_pem(text, /*label=*/"");
  if (!blocks) return;
  std::ignore = crypto::parse_revocation_list(blocks->front());
  std::ignore = crypto::PrivateKey::parse(blocks->front());
  std::ignore = crypto::Certificate::parse(blocks->front()).map(ike::list_identities);
}

}  // namespace

std::vector<Bytes> make_seeds() {
  const ike::LocalCredential credential = get_authority().issue_credential("office", key_type);
  const std::string text =
      crypto::encode_pem(credential.key.encode_pkcs8(), crypto::private_key_label);
  const ike::Payloads sa_init{.notifies = {ike::make_signature_hash_notify()}};
  return {encode_steps({{certificate, credential.chain[0]},
                        {certificate, credential.chain[1]},
                        {auth_body, sign_auth_body(credential.key, {}, sa_init, {})}}),
          encode_steps({{pem_text, Bytes(text.begin(), text.end())}})};
}

void run_input(ByteSpan input) {
  ike::Payloads payloads{.initiator_id_body = encode_identity(*ike::Identity::parse("office"))};
  for (const Step& step : decode_steps(input)) {
    const int kind = step.selector % kind_count;
    if (kind == certificate) payloads.certificates.push_back(step.payload);
    if (kind == auth_body) payloads.auth_body = step.payload;
    if (kind == pem_text) parse_pem(as_string_view(step.payload));
  }
  static const ike::HalfOpenSa sa = [] {
    ike::SessionPair pair;
    pair.connect_peer();
    return pair.gateway.half_open_sas.at(0);
  }();
  static const auto trust = ike::make_trust_policy(get_authority().root.certificate);
  const ike::CertificateVerdict verdict = verify_certificate_auth(
      *trust, sa.get_keys(), sa.get_transcript(), payloads, get_authority().wall_time);
  IPSECGW_CHECK(!verdict, "accepted a signature that does not cover the handshake");
}

}  // namespace ipsecgw::fuzz
