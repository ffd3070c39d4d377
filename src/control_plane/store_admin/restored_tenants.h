// Tells a backup's tenants from later ones of the same name, and keeps a restore from passing a
// VNI or an identity from one tenant to another.
#pragma once

#include "control_plane/store_admin/record_set.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

[[nodiscard]] std::map<Vni, std::string> list_vni_tenants(const ClusterState& state);

class RestoredTenants {
 public:
  // backup and stored must outlive this object. later_keys are those of stored whose
  // create_revision exceeds the revision of backup.
  RestoredTenants(const ClusterState& backup, const ClusterState& stored,
                  const std::set<std::string_view>& later_keys);

  // Whether the store's tenant of this name is another one than the backup's.
  [[nodiscard]] bool is_replaced(const std::string& name) const {
    return replaced_names_.contains(name);
  }
  [[nodiscard]] bool has_common_tenant() const;
  // Returns the uid to store for a tenant of the backup, by which a repeat of the restore finds it.
  [[nodiscard]] std::uint64_t get_uid(const proto::TenantRecord& tenant) const;

  // Fails if restored has a VNI, a verified identity, or a peer_id with a pre-shared key, that the
  // store gives to another tenant. That tenant's VTEPs and devices would go on using it. The code
  // is unavailable if a VNI only awaits its release.
  [[nodiscard]] Expected<void> check_ownership(const ClusterState& restored,
                                               const MasterKey& master_key) const;

 private:
  [[nodiscard]] Expected<void> check_vnis(const ClusterState& restored) const;
  [[nodiscard]] Expected<void> check_retired_vni(Vni vni, const std::string& tenant) const;
  [[nodiscard]] Expected<void> check_identities(const ClusterState& restored) const;
  [[nodiscard]] Expected<void> check_psks(const ClusterState& restored,
                                          const MasterKey& master_key) const;
  // Returns a name for the store's tenant that equals name only if the backup's is the same tenant.
  [[nodiscard]] std::string get_stored_owner(const std::string& name) const;

  const ClusterState& backup_;
  const ClusterState& stored_;
  std::map<std::string, std::int64_t> backup_deletion_times_;  // The latest of each tenant name.
  std::set<std::string> replaced_names_;
};

}  // namespace ipsecgw
