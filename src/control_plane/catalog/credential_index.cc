#include "control_plane/catalog/credential_index.h"

#include "control_plane/ike/encoding/identity.h"
#include "control_plane/store/tunnel_secrets.h"
#include "shared/crypto/hash.h"

namespace ipsecgw {

Expected<void> CredentialIndex::check_tunnel(const proto::TunnelRecord& tunnel) const {
  const std::optional<Digest> digest = compute_digest(tunnel);
  if (!digest || !has_other_tenant(*digest, tunnel.tenant()) || has_same_credential(tunnel)) {
    return {};
  }
  return make_field_error(ErrorCode::already_exists, "psk",
                          "is already in use with the peer_id {}; choose a random key",
                          ike::to_string(tunnel.peer_id()));
}

Expected<void> CredentialIndex::check_tenant(const proto::TenantRecord& tenant) const {
  for (const proto::IkeIdentity& identity : tenant.verified_identities().identities()) {
    const std::string key = ike::get_lookup_key(identity);
    const auto entry = tenants_by_identity_.lower_bound({key, ""});
    if (entry != tenants_by_identity_.end() && entry->first == key &&
        !tenants_by_identity_.contains({key, tenant.name()})) {
      return make_field_error(ErrorCode::already_exists, "verified_identities",
                              "{} is a verified identity of tenant '{}'", ike::to_string(identity),
                              entry->second);
    }
  }
  return {};
}

bool CredentialIndex::has_same_credential(const proto::TunnelRecord& tunnel) const {
  const auto entry = digests_by_tunnel_.find({tunnel.tenant(), tunnel.name()});
  return entry != digests_by_tunnel_.end() && entry->second == compute_digest(tunnel);
}

void CredentialIndex::set_tunnel(const proto::TunnelRecord& tunnel) {
  const QualifiedName name{tunnel.tenant(), tunnel.name()};
  remove_tunnel(name);
  if (const std::optional<Digest> digest = compute_digest(tunnel)) {
    digests_by_tunnel_[name] = *digest;
    tunnels_by_digest_[*digest].insert(name);
    if (has_other_tenant(*digest, name.tenant)) shared_digests_.insert(*digest);
  }
}

void CredentialIndex::set_tenant(const proto::TenantRecord& tenant) {
  remove_tenant(tenant.name());
  for (const std::string& key : tenant.verified_identities().lookup_keys()) {
    identities_by_tenant_[tenant.name()].push_back(key);
    tenants_by_identity_.emplace(key, tenant.name());
  }
}

void CredentialIndex::remove_tunnel(const QualifiedName& name) {
  const auto entry = digests_by_tunnel_.extract(name);
  if (entry.empty()) return;
  const auto tunnels = tunnels_by_digest_.find(entry.mapped());
  tunnels->second.erase(name);
  if (tunnels->second.empty()) tunnels_by_digest_.erase(tunnels);
}

void CredentialIndex::remove_tenant(const std::string& name) {
  const auto entry = identities_by_tenant_.extract(name);
  if (entry.empty()) return;
  for (const std::string& key : entry.mapped()) tenants_by_identity_.erase({key, name});
}

std::vector<QualifiedName> CredentialIndex::list_shared_tunnels() const {
  std::vector<QualifiedName> names;
  for (const Digest& digest : shared_digests_) {
    const auto entry = tunnels_by_digest_.find(digest);
    if (entry != tunnels_by_digest_.end() &&
        has_other_tenant(digest, entry->second.begin()->tenant))
      names.insert(names.end(), entry->second.begin(), entry->second.end());
  }
  return names;
}

std::optional<CredentialIndex::Digest> CredentialIndex::compute_digest(
    const proto::TunnelRecord& tunnel) const {
  const Expected<SecretBytes> psk = decrypt_psk(master_key_, tunnel);
  if (!psk) return std::nullopt;
  return copy_to_string(crypto::compute_hmac(
      crypto::HashAlgorithm::sha256, *psk, {as_byte_span(ike::get_lookup_key(tunnel.peer_id()))}));
}

bool CredentialIndex::has_other_tenant(const Digest& digest, const std::string& tenant) const {
  const auto entry = tunnels_by_digest_.find(digest);
  // The names are ordered by tenant.
  return entry != tunnels_by_digest_.end() &&
         (entry->second.begin()->tenant != tenant || entry->second.rbegin()->tenant != tenant);
}

}  // namespace ipsecgw
