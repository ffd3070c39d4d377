#pragma once

#include <string>
#include <vector>

#include "shared/crypto/certificate_authority.h"
#include "shared/crypto/pem.h"

namespace ipsecgw {

// PEM text.
struct IssuedCertificate {
  std::string certificate;
  std::string private_key;
};

// A self-signed authority for the TLS clients and servers of a test.
class TlsAuthority {
 public:
  explicit TlsAuthority(const std::string& common_name)
      : root_(certify_new_key({.common_name = common_name, .max_path_length = 0}, nullptr)) {}

  // Returns PEM text.
  [[nodiscard]] std::string get_certificate() const { return root_.certificate.to_pem(); }

  // Each alternative name is an IP address or a DNS name.
  [[nodiscard]] IssuedCertificate issue_certificate(
      const std::string& common_name,
      const std::vector<std::string>& alternative_names = {}) const {
    const CertifiedKey subject = certify_new_key({common_name, alternative_names}, &root_);
    return {subject.certificate.to_pem(),
            crypto::encode_pem(subject.key.encode_pkcs8(), crypto::private_key_label)};
  }

 private:
  static CertifiedKey certify_new_key(const CertificateProfile& profile,
                                      const CertifiedKey* issuer) {
    return certify_key(crypto::PrivateKey::generate(crypto::KeyType::p_256), profile, issuer,
                       WallTime::clock::now());
  }

  CertifiedKey root_;
};

}  // namespace ipsecgw
