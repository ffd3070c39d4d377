// What a Policy needs for certificates: whom the local end trusts, and what it signs with.
#pragma once

#include <algorithm>
#include <span>

#include "control_plane/ike/encoding/identity.h"
#include "proto/certificates.pb.h"
#include "shared/crypto/certificate.h"

namespace ipsecgw::ike {

struct LocalCredential {
  Identity identity;
  std::vector<Bytes> chain;  // DER: the certificate of key, and then its issuers.
  crypto::PrivateKey key;
};

struct TrustPolicy {
  proto::CaBundle ca_bundle;
  std::vector<crypto::CertificateId> revoked_ids;  // Ascending.
};

// Returns the subject alternative names, and then the subject unless it is empty.
[[nodiscard]] std::vector<Identity> list_identities(const crypto::Certificate& certificate);

// Whether one of texts matches identity.
[[nodiscard]] bool contains_identity(const auto& texts, const Identity& identity) {
  const std::string lookup_key = identity.get_lookup_key();
  return std::any_of(texts.begin(), texts.end(), [&](const std::string& text) {
    return Identity::parse(text).map(&Identity::get_lookup_key) == lookup_key;
  });
}

// Returns why a path that was valid is no longer trusted, or nullopt if it still is. It parses no
// certificate, so it may run on an event loop.
[[nodiscard]] std::optional<std::string_view> find_distrust_reason(
    const proto::CertificatePath& path, const proto::CaBundle& ca_bundle,
    std::span<const crypto::CertificateId> revoked_ids);

}  // namespace ipsecgw::ike
