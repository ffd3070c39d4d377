#pragma once

#include "control_plane/store_admin/store_client.h"
#include "control_plane/store_admin/store_config.h"

namespace ipsecgw {

// Atomically replaces the local member's data with a new etcd cluster of one member that holds its
// configuration. One disk may lack acknowledged writes, such as an SA's latest owner, so this is a
// restore: it keeps no SA. The former data stays in the subdirectory "rebuild".
[[nodiscard]] Expected<void> rebuild_store(const StoreConfig& config, StoreClient& client);

}  // namespace ipsecgw
