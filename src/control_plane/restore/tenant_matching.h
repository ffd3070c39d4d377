// Tells a backup's tenants from later ones of the same name, and keeps a restore from passing a VNI
// or an identity from one tenant to another. That tenant's VTEPs and devices would go on using it.
#pragma once

#include "control_plane/catalog/credential_index.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

class TenantMatching {
 public:
  TenantMatching(const ClusterState& backup, const ClusterState& stored,
                 const MasterKey& master_key);

  // Whether the store's tenant of this name is the backup's.
  [[nodiscard]] bool is_same(const std::string& name) const { return same_names_.contains(name); }

  // Each fails if record, which is of the backup, has what the store gives to another tenant.
  [[nodiscard]] Expected<void> check_ownership(const proto::TenantRecord& record) const;
  [[nodiscard]] Expected<void> check_ownership(const proto::NetworkRecord& record) const;
  [[nodiscard]] Expected<void> check_ownership(const proto::TunnelRecord& record) const;

 private:
  std::set<std::string> same_names_;
  // In these, a stored tenant has the name of one of the backup only if it is the same.
  std::map<Vni, std::string> vni_owners_;
  CredentialIndex credentials_;
};

}  // namespace ipsecgw
