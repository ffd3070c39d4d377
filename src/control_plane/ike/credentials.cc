#include "control_plane/ike/credentials.h"

#include <absl/algorithm/container.h>

namespace ipsecgw::ike {
namespace {

IdentityType get_identity_type(const crypto::AlternativeName& name) {
  if (name.type == crypto::AlternativeName::Type::dns) return IdentityType::fqdn;
  if (name.type == crypto::AlternativeName::Type::email) return IdentityType::email;
  if (name.type == crypto::AlternativeName::Type::directory_name)
    return IdentityType::distinguished_name;
  return name.value.size() == 4 ? IdentityType::ipv4 : IdentityType::ipv6;
}

}  // namespace

std::vector<Identity> list_identities(const crypto::Certificate& certificate) {
  std::vector<Identity> identities;
  for (const crypto::AlternativeName& name : certificate.list_alternative_names()) {
    identities.push_back({get_identity_type(name), name.value});
  }
  if (!certificate.format_subject().empty()) {
    identities.push_back({IdentityType::distinguished_name, certificate.encode_subject()});
  }
  return identities;
}

bool has_name(const proto::GatewayCertificate& certificate, const Identity& identity) {
  const std::string lookup_key = identity.get_lookup_key();
  return absl::c_any_of(certificate.names(), [&](const proto::IkeIdentity& name) {
    return get_lookup_key(name) == lookup_key;
  });
}

std::optional<std::string_view> find_distrust_reason(
    const proto::CertificatePath& path, const proto::CaBundle& ca_bundle,
    std::span<const crypto::CertificateId> revoked_ids) {
  for (const crypto::CertificateId id : path.certificate_ids()) {
    if (absl::c_binary_search(revoked_ids, id)) {
      return "a revocation list of the tenant names the peer's certificate or one of its issuers";
    }
  }
  for (const std::string& key_hash : path.key_hashes()) {
    if (absl::c_linear_search(ca_bundle.key_hashes(), key_hash)) return std::nullopt;
  }
  return "the authority of the peer's certificate was removed from the tenant's ca_certificates, "
         "or one of its issuers was revoked";
}

}  // namespace ipsecgw::ike
