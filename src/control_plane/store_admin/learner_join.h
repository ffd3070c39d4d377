// Replaces the local member's data with a copy from the other members.
#pragma once

#include "control_plane/store_admin/store_client.h"
#include "control_plane/store_admin/store_config.h"

namespace ipsecgw {

// Whether a join has begun and not finished. The member then may have lost its vote, so its data
// must not count toward a quorum.
[[nodiscard]] bool has_unfinished_join(const StoreConfig& config);

// Removes the local member through quorum_member, deletes its data, adds it as a learner, and runs
// etcd until that has caught up and is promoted. It may be interrupted anywhere and called again.
[[nodiscard]] Expected<void> join_as_learner(const StoreConfig& config, StoreClient& client,
                                             const Endpoint& quorum_member);

}  // namespace ipsecgw
