// Keeps a restore from undoing the revocations that followed its backup. See
// journal/store-restore.md.
#pragma once

#include "control_plane/store_admin/restored_tenants.h"

namespace ipsecgw {

// The credentials of a backup that the operator accepts although the store does not confirm them.
enum class RevivedCredentials {
  none,
  tunnels,  // Those of the tunnels, endpoints and tenants that the store lacks.
  all,
};

inline constexpr auto revived_credential_names =
    std::to_array<std::string_view>({"none", "tunnels", "all"});

// Writes to records, which are those of backup, the credentials that their resources have in
// stored. A token that stored lacks is erased, and such a user is revoked. Fails for such a tunnel,
// endpoint or tenant, unless revived covers it.
[[nodiscard]] Expected<void> apply_revocations(const ClusterState& backup,
                                               const ClusterState& stored,
                                               const RestoredTenants& tenants,
                                               RevivedCredentials revived, RecordValues& records);

// Writes the gateway authority of stored to records, if master_key decrypts it, and backup has none
// intact or stored is its successor and revived is not all. Any other store may have an earlier
// authority, or have generated one that no device trusts.
void keep_gateway_authority(const ClusterState& backup, const RecordSet& stored,
                            const MasterKey& master_key, RevivedCredentials revived,
                            RecordValues& records);

}  // namespace ipsecgw
