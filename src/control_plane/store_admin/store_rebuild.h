#pragma once

#include "control_plane/store_admin/store_client.h"
#include "control_plane/store_admin/store_config.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

// Creates a new etcd cluster of one member in DataDirectory::get_rebuild_path(), which holds the
// local member's configuration. One disk may lack acknowledged writes, such as an SA's latest
// owner, so this is a restore: it keeps no SA. The member's own data is only read.
[[nodiscard]] Expected<void> stage_rebuilt_store(const StoreConfig& config, StoreClient& client,
                                                 const proto::StoreGeneration& generation);

}  // namespace ipsecgw
