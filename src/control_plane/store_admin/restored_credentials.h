// Keeps a restore from undoing the revocations that followed its backup. See
// journal/store-restore.md.
#pragma once

#include <array>
#include <map>

#include "proto/store_admin.pb.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

inline constexpr auto credential_table_names =
    std::to_array<std::string_view>({"tenants", "tokens", "tunnels", "users"});

// The values of those tables, by store key.
using StoredCredentials = std::map<std::string, std::string>;

// The credentials of a backup that the operator accepts although the store does not confirm them.
enum class RevivedCredentials {
  none,
  tunnels,  // Those of the tunnels and tenants that the store lacks.
  all,
};

// Returns backup with the credentials that its resources have in stored. A token that stored lacks
// is omitted, and such a user is revoked. Fails for such a tunnel or tenant, unless revived covers
// it. The current version of master_key is that of backup.
[[nodiscard]] Expected<proto::Backup> apply_revocations(const proto::Backup& backup,
                                                        const StoredCredentials& stored,
                                                        RevivedCredentials revived,
                                                        const MasterKey& master_key);

}  // namespace ipsecgw
