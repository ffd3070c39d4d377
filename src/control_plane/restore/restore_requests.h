// The ordinary requests that give a live store the configuration of a backup.
#pragma once

#include "control_plane/restore/opened_backup.h"
#include "control_plane/restore/restore_options.h"

namespace ipsecgw {

// Returns deletions first, and otherwise each resource before those that refer to it. A resource
// that equals the backup's gets no request, and neither does one whose record in the backup is
// damaged. The audit entries lack their time.
//
// Each request is conditional on the record that it depends on. So those that follow a change of a
// tenant must be planned again once that is stored.
[[nodiscard]] Expected<std::vector<proto::AdminRequest>> plan_restore_requests(
    const LoadedBackup& backup, const ClusterState& stored, RevivedCredentials revived);

// Returns the backup's gateway authority if the store is to get it, and otherwise null.
[[nodiscard]] const proto::GatewayAuthorityRecord* find_restored_authority(
    const LoadedBackup& backup, const ClusterState& stored, RevivedCredentials revived);

}  // namespace ipsecgw
