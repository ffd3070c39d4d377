// A member that is cut off during a restore keeps forwarding. So the store's expected members,
// drains and retired VNIs stay, and the restore retires the VNI of each network that it removes.
#pragma once

#include "control_plane/store_admin/restored_tenants.h"

namespace ipsecgw {

[[nodiscard]] bool is_member_key(std::string_view store_key);

// Gives any store the backup's retired VNIs. One that has lost writes also gets its members and
// drains, and reserves every unused VNI. The result must be applied before any other write, because
// those make the store look like the backup's successor.
[[nodiscard]] std::vector<Transaction> plan_missing_members(const RecordSet& backup,
                                                            const RecordSet& stored,
                                                            const RestoredTenants& tenants);

// The result must be applied before the networks are removed.
[[nodiscard]] std::vector<Transaction> plan_vni_retirement(const ClusterState& stored,
                                                           const ClusterState& restored,
                                                           const RestoredTenants& tenants);

}  // namespace ipsecgw
