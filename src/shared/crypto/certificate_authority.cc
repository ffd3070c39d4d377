#include "shared/crypto/certificate_authority.h"

#include <openssl/x509v3.h>

#include "shared/common/address.h"
#include "shared/common/random.h"
#include "shared/crypto/openssl_support.h"

namespace ipsecgw {
namespace {

using crypto::check_openssl_call;
using crypto::check_openssl_object;
using crypto::check_openssl_status;
using crypto::OpenSslPointer;

// The ID and the value, in OpenSSL's configuration syntax, of each extension.
using ExtensionList = std::vector<std::pair<int, std::string>>;

void set_time(ASN1_TIME* field, WallTime time) {
  check_openssl_call(ASN1_TIME_set(field, WallTime::clock::to_time_t(time)) != nullptr,
                     "ASN1_TIME_set");
}

ExtensionList list_extensions(const CertificateProfile& profile, bool has_issuer_key_id) {
  ExtensionList extensions;
  if (profile.max_path_length) {
    extensions = {{NID_basic_constraints,
                   fmt::format("critical,CA:TRUE,pathlen:{}", *profile.max_path_length)},
                  {NID_key_usage, "critical,keyCertSign"}};
  } else {
    extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                  {NID_key_usage, "critical,digitalSignature"},
                  {NID_ext_key_usage, "serverAuth,clientAuth"}};
  }
  std::string name_list;
  for (const std::string& name : profile.alternative_names) {
    name_list += fmt::format("{}{}:{}", name_list.empty() ? "" : ",",
                             IpAddress::parse(name) ? "IP" : "DNS", name);
  }
  if (!name_list.empty()) extensions.emplace_back(NID_subject_alt_name, name_list);
  // Not critical, because a device that lacks name constraints would refuse the authority.
  if (!profile.permitted_domain.empty()) {
    extensions.emplace_back(NID_name_constraints, "permitted;DNS:" + profile.permitted_domain);
    // A device that trusts the authority for every purpose then accepts no code that it certifies.
    extensions.emplace_back(NID_ext_key_usage, "serverAuth,clientAuth");
  }
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  if (has_issuer_key_id) extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  return extensions;
}

void add_extensions(const ExtensionList& extensions, X509* issuer, X509* certificate) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(check_openssl_object(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), "X509V3_EXT_conf_nid"));
    check_openssl_status(X509_add_ext(certificate, extension.get(), -1), "X509_add_ext");
  }
}

// Sets a new serial number and period of validity first.
void sign_certificate(X509* certificate, const crypto::PrivateKey& issuer_key, WallTime wall_time,
                      Duration lifetime) {
  check_openssl_status(ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                                               SecureRandom().generate_integer<std::uint64_t>()),
                       "ASN1_INTEGER_set_uint64");
  set_time(X509_getm_notBefore(certificate), wall_time - std::chrono::days(1));  // For clock skew.
  set_time(X509_getm_notAfter(certificate), wall_time + lifetime);
  check_openssl_call(X509_sign(certificate, issuer_key.get_handle(), EVP_sha256()) > 0,
                     "X509_sign");
}

}  // namespace

CertifiedKey certify_key(const crypto::PrivateKey& key, const CertificateProfile& profile,
                         const CertifiedKey* issuer, WallTime wall_time) {
  X509* certificate = check_openssl_object(X509_new(), "X509_new");
  CertifiedKey subject{crypto::Certificate(certificate), key};
  if (issuer == nullptr) issuer = &subject;
  check_openssl_status(X509_set_version(certificate, X509_VERSION_3), "X509_set_version");
  check_openssl_status(
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                 as_byte_span(profile.common_name).data(), -1, -1, 0),
      "X509_NAME_add_entry_by_NID");
  check_openssl_status(X509_set_pubkey(certificate, key.get_handle()), "X509_set_pubkey");
  check_openssl_status(
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get_handle())),
      "X509_set_issuer_name");
  X509* const issuer_certificate = issuer->certificate.get_handle();
  const bool has_issuer_key_id =
      issuer == &subject || X509_get0_subject_key_id(issuer_certificate) != nullptr;
  add_extensions(list_extensions(profile, has_issuer_key_id), issuer_certificate, certificate);
  sign_certificate(certificate, issuer->key, wall_time, profile.lifetime);
  return subject;
}

crypto::Certificate renew_authority(const CertifiedKey& authority, WallTime wall_time) {
  crypto::Certificate certificate(
      check_openssl_object(X509_dup(authority.certificate.get_handle()), "X509_dup"));
  sign_certificate(certificate.get_handle(), authority.key, wall_time,
                   CertificateProfile().lifetime);
  return certificate;
}

}  // namespace ipsecgw
