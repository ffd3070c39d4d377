// Keeps each credential that selects a tunnel within one tenant.
#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "control_plane/store/cluster_state.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

// A device that names no gateway_id reaches the tunnel that has its peer_id and pre-shared key, or
// the tenant that has its verified identity. If two tenants had the same one, the device would
// reach the second tenant as soon as the first had withdrawn it.
class CredentialIndex {
 public:
  explicit CredentialIndex(const MasterKey& master_key) : master_key_(master_key) {}

  // Each fails if the record gains a credential that another tenant has.
  [[nodiscard]] Expected<void> check_tunnel(const proto::TunnelRecord& tunnel) const;
  [[nodiscard]] Expected<void> check_tenant(const proto::TenantRecord& tenant) const;

  // Whether tunnel has the peer_id and key with which its name is indexed.
  [[nodiscard]] bool has_same_credential(const proto::TunnelRecord& tunnel) const;

  // Each replaces the entries of the record's name. A migrated store can have duplicates, so they
  // are accepted here.
  void set_tunnel(const proto::TunnelRecord& tunnel);
  void set_tenant(const proto::TenantRecord& tenant);
  void remove_tunnel(const QualifiedName& name);
  void remove_tenant(const std::string& name);

  // Returns the tunnels whose credential a tunnel of another tenant has too.
  [[nodiscard]] std::vector<QualifiedName> list_shared_tunnels() const;

 private:
  using Digest = std::string;

  // Returns nullopt if tunnel has no readable peer_id and key. The key of a tunnel that uses
  // certificates counts, because a device may still have it.
  [[nodiscard]] std::optional<Digest> compute_digest(const proto::TunnelRecord& tunnel) const;
  [[nodiscard]] bool has_other_tenant(const Digest& digest, const std::string& tenant) const;

  const MasterKey& master_key_;
  absl::btree_map<QualifiedName, Digest> digests_by_tunnel_;
  absl::btree_map<Digest, std::set<QualifiedName>> tunnels_by_digest_;
  std::set<Digest> shared_digests_;  // Each has had tunnels of two tenants.
  absl::btree_map<std::string, std::vector<std::string>> identities_by_tenant_;
  std::set<std::pair<std::string, std::string>> tenants_by_identity_;
};

}  // namespace ipsecgw
