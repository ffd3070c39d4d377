// Certification path validation (RFC 5280, section 6). Thread-safe.
#pragma once

#include <span>

#include "shared/crypto/certificate.h"

namespace ipsecgw::crypto {

struct PathError {
  enum class Cause : std::uint8_t { unknown_issuer, not_yet_valid, expired, other };

  Cause cause;
  Certificate certificate;  // The one at fault.
  std::string description;  // OpenSSL's.
};

// chain has the certificate to validate, and then untrusted certificates in any order. An authority
// need not be self-signed. Refuses keys and signatures below 112 bits of security. Returns the
// path, which begins with chain.front(). It does not check revocation.
[[nodiscard]] Expected<std::vector<Certificate>, PathError> validate_path(
    std::span<const Certificate> chain, std::span<const Certificate> authorities,
    WallTime wall_time);

// Returns authorities without those that revoked_ids (ascending) names, and without those that a
// removed one issued, at any depth. An issuer stays valid while another certificate that has
// not expired at wall_time has its key.
[[nodiscard]] std::vector<Certificate> remove_revoked_authorities(
    std::vector<Certificate> authorities, std::span<const CertificateId> revoked_ids,
    WallTime wall_time);

}  // namespace ipsecgw::crypto
