#include "control_plane/ike/authentication.h"

#include <gmock/gmock.h>
#include <openssl/x509v3.h>

#include "control_plane/ike/signature_auth.h"
#include "control_plane/ike/testing/test_authority.h"
#include "shared/crypto/certificate_path.h"

namespace ipsecgw::ike {
namespace {

using crypto::KeyType;
using ::testing::HasSubstr;

constexpr std::array key_types{KeyType::rsa, KeyType::p_256, KeyType::p_384, KeyType::p_521};

struct CertificateAuthTest : ::testing::Test, SessionPair {
  CertificateAuthTest() { authority.configure_pair(*this, KeyType::p_256); }

  // Returns the reason for which the gateway refuses credential.
  std::string expect_refusal() {
    set_credential(peer.policy, credential);
    connect_peer();
    EXPECT_TRUE(gateway.session.is_empty());
    return gateway.get_event_reason(EventKind::authentication_failed);
  }

  void revoke_certificate(ByteSpan der) {
    const auto trust = make_trust_policy(authority.root.certificate);
    trust->revoked_ids = {crypto::Certificate::parse(der).value().compute_id()};
    gateway.policy.trust = trust;
  }

  TestAuthority authority{gateway.wall_time};
  LocalCredential credential = authority.issue_credential("office.acme.example", KeyType::p_256);
};

TEST_F(CertificateAuthTest, ConnectsWithEachKeyTypeAndWithoutThePsk) {
  for (const KeyType key_type : key_types) {
    SessionPair pair;
    authority.configure_pair(pair, key_type);
    pair.peer.policy.psk.clear();
    pair.connect_peer();
    EXPECT_TRUE(pair.can_carry_traffic());
    EXPECT_EQ(pair.gateway.session.list_peer_certificates().at(0)->certificate_ids_size(), 3);
  }
}

TEST_F(CertificateAuthTest, SessionEndsFiveMinutesAfterTheCertificateDespiteRekeys) {
  const CertifiedKey issued = certify_key(
      credential.key,
      {.common_name = "device", .alternative_names = {"office.acme.example"}, .lifetime = 3h},
      &authority.intermediate, gateway.wall_time);
  credential.chain.front() = issued.certificate.to_der();
  set_credential(peer.policy, credential);
  peer.policy.ike_lifetime = 1h;
  connect_peer();
  run_for(3h + 4min);
  EXPECT_TRUE(can_carry_traffic());
  run_for(2min);
  EXPECT_FALSE(gateway.session.is_established());
  EXPECT_THAT(gateway.get_event_reason(EventKind::authentication_expired),
              HasSubstr("its certificate expired"));
}

TEST_F(CertificateAuthTest, AcceptsAnIntermediateAsTheOnlyAuthority) {
  gateway.policy.trust = make_trust_policy(authority.intermediate.certificate);
  connect_peer();
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(CertificateAuthTest, RefusesAnotherAuthorityWithTheSameName) {
  const TestAuthority other(gateway.wall_time);
  credential = other.issue_credential("office.acme.example", KeyType::p_256);
  credential.chain.push_back(other.root.certificate.to_der());
  EXPECT_THAT(expect_refusal(), HasSubstr("issued by 'CN=root', which is not in"));
}

TEST_F(CertificateAuthTest, RefusesACertificateThatADeviceIssued) {
  const CertifiedKey device = certify_key(get_test_key(KeyType::p_384), {.common_name = "printer"},
                                          &authority.root, gateway.wall_time);
  const CertifiedKey forged =
      certify_key(credential.key, {"office", {"office.acme.example"}}, &device, gateway.wall_time);
  credential.chain = {forged.certificate.to_der(), device.certificate.to_der()};
  EXPECT_THAT(expect_refusal(), HasSubstr("CN=printer"));
}

TEST_F(CertificateAuthTest, RefusesACertificateForAnotherIdentity) {
  credential.chain = authority.issue_credential("shop.acme.example", KeyType::p_256).chain;
  EXPECT_THAT(expect_refusal(), HasSubstr("lacks the peer's identity ID_FQDN office.acme.example; "
                                          "it has ID_FQDN shop.acme.example"));
}

TEST_F(CertificateAuthTest, DirectoryNameAndUserPrincipalNameAreIdentities) {
  const auto certificate = crypto::Certificate::parse(credential.chain.front()).value();
  X509* handle = certificate.get_handle();
  GENERAL_NAME* name = GENERAL_NAME_new();
  GENERAL_NAME_set0_value(name, GEN_DIRNAME, X509_NAME_dup(X509_get_issuer_name(handle)));
  GENERAL_NAMES* names = GENERAL_NAMES_new();
  sk_GENERAL_NAME_push(names, name);
  sk_GENERAL_NAME_push(names, a2i_GENERAL_NAME(nullptr, nullptr, nullptr, GEN_OTHERNAME,
                                               "msUPN;UTF8:ada@acme.example", 0));
  EXPECT_EQ(X509_add1_ext_i2d(handle, NID_subject_alt_name, names, 0, X509V3_ADD_REPLACE), 1);
  GENERAL_NAMES_free(names);

  for (const char* text : {"CN=intermediate", "ada@acme.example"}) {
    EXPECT_THAT(list_identities(certificate), ::testing::Contains(Identity::parse(text).value()));
  }
}

// issuer signs it again with another authorityKeyIdentifier, in OpenSSL's syntax, or with none.
Bytes replace_issuer_identifier(ByteSpan der, const CertifiedKey& issuer, const char* identifier) {
  const auto certificate = crypto::Certificate::parse(der).value();
  X509* handle = certificate.get_handle();
  X509_EXTENSION_free(
      X509_delete_ext(handle, X509_get_ext_by_NID(handle, NID_authority_key_identifier, -1)));
  if (identifier != nullptr) {
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer.certificate.get_handle(), handle, nullptr, nullptr, 0);
    X509_EXTENSION* extension =
        X509V3_EXT_conf_nid(nullptr, &context, NID_authority_key_identifier, identifier);
    EXPECT_EQ(X509_add_ext(handle, extension, -1), 1);
    X509_EXTENSION_free(extension);
  }
  EXPECT_GT(X509_sign(handle, issuer.key.get_handle(), EVP_sha256()), 0);
  return certificate.to_der();
}

struct RenewedAuthorityTest : CertificateAuthTest {
  CertifiedKey renew_intermediate(const crypto::PrivateKey& key) {
    return certify_key(key, {.common_name = "intermediate", .max_path_length = 0}, &authority.root,
                       gateway.wall_time);
  }

  // The device sends only certificate.
  bool is_accepted(const Bytes& certificate, const std::vector<crypto::Certificate>& intermediates,
                   const std::vector<crypto::CertificateId>& revoked_ids = {}) {
    SessionPair pair;
    authority.configure_pair(pair, KeyType::p_256);
    const auto trust = make_trust_policy(authority.root.certificate);
    trust->revoked_ids = revoked_ids;
    for (const crypto::Certificate& intermediate : intermediates) {
      trust->ca_bundle.add_certificates(copy_to_string(intermediate.to_der()));
      if (std::ranges::count(revoked_ids, intermediate.compute_id()) > 0) continue;
      trust->ca_bundle.add_key_hashes(copy_to_string(intermediate.compute_key_hash()));
    }
    pair.gateway.policy.trust = trust;
    credential.chain = {certificate};
    set_credential(pair.peer.policy, credential);
    pair.connect_peer();
    return pair.can_carry_traffic();
  }

  const crypto::Certificate original = authority.intermediate.certificate;
  const Bytes device_certificate = credential.chain.front();
};

TEST_F(RenewedAuthorityTest, AcceptsEitherKeyOfOneNameWithoutAKeyIdentifier) {
  const auto renewed = renew_intermediate(get_test_key(KeyType::p_384)).certificate;
  const Bytes certificate =
      replace_issuer_identifier(device_certificate, authority.intermediate, nullptr);

  EXPECT_TRUE(is_accepted(certificate, {renewed, original}));
  EXPECT_TRUE(is_accepted(certificate, {original, renewed}));
  EXPECT_FALSE(is_accepted(certificate, {renewed}));
}

TEST_F(RenewedAuthorityTest, AcceptsTheSameKeyUnderAnotherSerialNumber) {
  const Bytes certificate =
      replace_issuer_identifier(device_certificate, authority.intermediate, "keyid,issuer:always");

  EXPECT_TRUE(
      is_accepted(certificate, {renew_intermediate(authority.intermediate.key).certificate}));
}

TEST_F(RenewedAuthorityTest, AcceptsARenewalBesideItsRevokedPredecessor) {
  const auto renewed = renew_intermediate(authority.intermediate.key).certificate;

  EXPECT_TRUE(is_accepted(device_certificate, {original, renewed}, {original.compute_id()}));
  EXPECT_FALSE(is_accepted(device_certificate, {original}, {original.compute_id()}));
}

TEST(RsaSignatureMethodTest, AcceptsEachHash) {
  using enum crypto::HashAlgorithm;
  const crypto::PrivateKey& key = get_test_key(KeyType::rsa);
  for (const crypto::HashAlgorithm hash : {sha1, sha256, sha384, sha512}) {
    Bytes auth_body{1, 0, 0, 0};
    std::ranges::copy(
        key.sign_message({crypto::SignatureFormat::rsa_pkcs1, hash}, as_byte_span("signed")),
        std::back_inserter(auth_body));

    EXPECT_TRUE(verify_auth_body(key, as_byte_span("signed"), auth_body)) << static_cast<int>(hash);
    EXPECT_FALSE(verify_auth_body(key, as_byte_span("other"), auth_body));
  }
}

TEST_F(CertificateAuthTest, RefusesASignatureByAnotherKey) {
  credential.key = crypto::PrivateKey::generate(KeyType::p_256);
  EXPECT_THAT(expect_refusal(), HasSubstr("not signed with the certificate's key"));
}

TEST_F(CertificateAuthTest, RefusesACertificateOutsideItsValidity) {
  gateway.wall_time -= std::chrono::days(2);
  EXPECT_THAT(expect_refusal(), HasSubstr("is not valid before 2026-12-"));
  gateway.wall_time += std::chrono::years(2);
  EXPECT_THAT(expect_refusal(), HasSubstr("expired at 2028-01-"));
}

TEST_F(CertificateAuthTest, RefusesTheCorrectPsk) {
  peer.policy.select_credential = nullptr;
  connect_peer();
  EXPECT_TRUE(gateway.session.is_empty());
  EXPECT_THAT(gateway.get_event_reason(EventKind::authentication_failed),
              HasSubstr("a certificate is required"));
}

TEST_F(CertificateAuthTest, InitiatorRefusesAnUntrustedResponder) {
  peer.policy.trust = make_trust_policy(TestAuthority(peer.wall_time).root.certificate);
  connect_peer();
  EXPECT_EQ(peer.count_events(EventKind::authentication_failed), 1);
  EXPECT_TRUE(peer.session.is_empty() && gateway.session.is_empty());
}

TEST_F(CertificateAuthTest, RevocationOfAnyCertificateInThePathEndsARekeyedSa) {
  set_credential(peer.policy, credential);
  for (const Bytes& der : credential.chain) {
    revoke_certificate(authority.issue_credential("other", KeyType::p_256).chain.front());
    connect_peer();
    peer.start_ike_rekey();
    run_until_idle();
    gateway.run_step(&Session::delete_distrusted_sas);
    ASSERT_TRUE(can_carry_traffic());

    revoke_certificate(der);
    gateway.run_step(&Session::delete_distrusted_sas);
    EXPECT_TRUE(gateway.session.get_children().empty());
    run_until_idle();
    EXPECT_THAT(expect_refusal(), HasSubstr("is on the revocation list"));
  }
}

TEST_F(CertificateAuthTest, RemovalOfTheAuthorityEndsTheSa) {
  connect_peer();
  gateway.policy.trust = std::make_shared<TrustPolicy>();
  gateway.run_step(&Session::delete_distrusted_sas);
  EXPECT_THAT(gateway.get_event_reason(EventKind::ike_sa_deleted), HasSubstr("was removed from"));
}

TEST_F(CertificateAuthTest, ExpiredCertificateKeepsNoSubordinateOfARevokedAuthority) {
  const CertifiedKey expired =
      certify_key(authority.intermediate.key, {.common_name = "intermediate", .max_path_length = 1},
                  &authority.root, gateway.wall_time - std::chrono::years(11));
  const CertifiedKey subordinate =
      certify_key(get_test_key(KeyType::p_384), {.common_name = "lower", .max_path_length = 0},
                  &authority.intermediate, gateway.wall_time);

  const std::vector trusted = crypto::remove_revoked_authorities(
      {expired.certificate, authority.intermediate.certificate, subordinate.certificate},
      std::array{authority.intermediate.certificate.compute_id()}, gateway.wall_time);

  EXPECT_EQ(std::ranges::count(trusted, "CN=lower", &crypto::Certificate::format_subject), 0);
}

TEST(RevokedAuthorityTest, RemovesSubordinatesUnlessTheirIssuersKeyHasAnotherCertificate) {
  const WallTime wall_time;
  const auto issue_authority = [&](const char* name, const CertifiedKey* issuer) {
    return certify_key(crypto::PrivateKey::generate(KeyType::p_256),
                       {.common_name = name, .max_path_length = 3}, issuer, wall_time);
  };
  const CertifiedKey root = issue_authority("root", nullptr);
  const CertifiedKey upper = issue_authority("upper", &root);
  const CertifiedKey middle = issue_authority("middle", &upper);
  const CertifiedKey upper_with_other_key = issue_authority("upper", &root);
  std::vector bundle{issue_authority("lower", &middle).certificate, middle.certificate,
                     issue_authority("unrelated", &upper_with_other_key).certificate,
                     upper.certificate, root.certificate};
  const auto list_subjects = [&] {
    std::vector<std::string> subjects;
    for (const crypto::Certificate& authority : crypto::remove_revoked_authorities(
             bundle, std::array{upper.certificate.compute_id()}, wall_time)) {
      subjects.push_back(authority.format_subject());
    }
    return subjects;
  };
  EXPECT_THAT(list_subjects(), ::testing::ElementsAre("CN=unrelated", "CN=root"));

  bundle.push_back(
      certify_key(upper.key, {.common_name = "upper", .max_path_length = 3}, &root, wall_time)
          .certificate);
  EXPECT_THAT(list_subjects(), ::testing::ElementsAre("CN=lower", "CN=middle", "CN=unrelated",
                                                      "CN=root", "CN=upper"));
}

TEST(SignatureAuthTest, UsesRfc7427OnlyIfThePeerAnnouncesIt) {
  const ByteSpan octets = as_byte_span("signed octets");
  const Payloads announcement{.notifies = {make_signature_hash_notify()}};
  std::vector<int> methods;
  for (const Payloads& peer_sa_init : {Payloads(), announcement}) {
    for (const KeyType key_type : key_types) {
      const Bytes body = sign_auth_body(get_test_key(key_type), octets, peer_sa_init, {});
      methods.push_back(body.front());
      EXPECT_FALSE(verify_auth_body(get_test_key(key_type), octets.subspan(1), body));
      for (const KeyType verifier_type : key_types) {
        EXPECT_EQ(verify_auth_body(get_test_key(verifier_type), octets, body).has_value(),
                  verifier_type == key_type);
      }
    }
  }
  EXPECT_THAT(methods, ::testing::ElementsAre(1, 9, 10, 11, 14, 14, 14, 14));
}

}  // namespace
}  // namespace ipsecgw::ike
