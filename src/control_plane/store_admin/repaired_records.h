// A backup may hold a damaged record that an operator has since repaired in the store.
#pragma once

#include "control_plane/store_admin/restored_tenants.h"

namespace ipsecgw {

// Replaces in records, which are those of backup, each damaged record on which others depend by the
// intact one of stored, unless that is another tenant's or conflicts with backup. Any other
// resource that was created again is removed, as is everything that was created after the backup.
void keep_repaired_records(const ClusterState& backup, const RecordSet& stored,
                           const RestoredTenants& tenants, RecordValues& records);

}  // namespace ipsecgw
