// `serve store` replaces itself with etcd. A child process tells others what etcd does not report.
#pragma once

#include "control_plane/store_admin/store_config.h"

namespace ipsecgw {

// Forks the child, so the process must have only one thread. The child ends with this process.
[[nodiscard]] Expected<void> start_member_sidecar(const StoreConfig& config);

}  // namespace ipsecgw
