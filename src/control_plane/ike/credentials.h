// What a Policy needs for certificates: whom the local end trusts, and what it signs with.
#pragma once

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

[[nodiscard]] bool has_name(const proto::GatewayCertificate& certificate, const Identity& identity);

// Returns why a path that was valid is no longer trusted, or nullopt if it still is. It parses no
// certificate, so it may run on an event loop.
[[nodiscard]] std::optional<std::string_view> find_distrust_reason(
    const proto::CertificatePath& path, const proto::CaBundle& ca_bundle,
    std::span<const crypto::CertificateId> revoked_ids);

}  // namespace ipsecgw::ike
