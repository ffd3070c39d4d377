// The store role: it decides how a member can start safely, and then becomes that member's etcd.
#pragma once

#include "control_plane/store_admin/store_config.h"

namespace ipsecgw {

// If the other members have a quorum, the disk is replaced with a copy of their data. Otherwise
// start_plan.h decides. Returns only on failure.
[[nodiscard]] Expected<void> run_store(const StoreConfig& config);

}  // namespace ipsecgw
