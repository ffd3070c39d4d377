#pragma once

#include "control_plane/store_admin/store_client.h"

namespace ipsecgw {

// Whether the master key has ever been rotated, so that the logs may hold secrets under an old one.
[[nodiscard]] Expected<bool> has_retired_master_key(StoreClient& client, const Endpoint& endpoint);

// Returns when each of endpoints has deleted every Raft log entry that it had at the call. etcd has
// no request for that, so this writes entries without effect until the old ones are purged, which
// takes about a minute. Fails unless each member has a quorum throughout.
[[nodiscard]] Expected<void> erase_raft_logs(StoreClient& client,
                                             const std::vector<Endpoint>& endpoints);

}  // namespace ipsecgw
