// Issues X.509 certificates. Everything is thread-safe.
#pragma once

#include <string>
#include <vector>

#include "shared/crypto/certificate.h"

namespace ipsecgw {

struct CertifiedKey {
  crypto::Certificate certificate;
  crypto::PrivateKey key;
};

struct CertificateProfile {
  std::string common_name;                     // 1 to 64 characters.
  std::vector<std::string> alternative_names;  // Each is an IP address or a DNS name.
  // Set for an authority: the number of intermediate authorities that may be below it. Any other
  // certificate is for clients and servers.
  std::optional<unsigned> max_path_length;
  std::string permitted_domain;  // If not empty, an authority certifies no DNS name outside it.
  Duration lifetime = std::chrono::years(10);
};

// The certificate is self-signed if issuer is null. It is valid from a day before wall_time.
[[nodiscard]] CertifiedKey certify_key(const crypto::PrivateKey& key,
                                       const CertificateProfile& profile,
                                       const CertifiedKey* issuer, WallTime wall_time);

// Returns the self-signed certificate of authority with the default lifetime from wall_time. Its
// subject and key stay, so it and the former one verify the same certificates.
[[nodiscard]] crypto::Certificate renew_authority(const CertifiedKey& authority,
                                                  WallTime wall_time);

}  // namespace ipsecgw
