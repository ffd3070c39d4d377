// Frees the space of a full store. endpoints are the client endpoints of all its members.
#pragma once

#include "control_plane/store_admin/store_client.h"

namespace ipsecgw {

// Clears the alarm with which a full store refuses writes. The next write raises it again if a
// member's file is still above the quota.
[[nodiscard]] Expected<void> clear_space_alarms(StoreClient& client, const Endpoint& endpoint);

// Discards old revisions, shrinks the database of each running member in turn, and clears the
// alarm. It shrinks none unless each has disk space for a copy of its data. After a rotation of the
// master key, it then erases the Raft logs, which needs every member.
[[nodiscard]] Expected<void> reclaim_store_space(StoreClient& client,
                                                 const std::vector<Endpoint>& endpoints);

// A member that was paused or cut off during reclaim_store_space() keeps its large file, and can
// raise the alarm again. Shrinks each such file that is over twice as large as those of a majority,
// and then clears the alarm. Of concurrent callers, only one shrinks a member.
[[nodiscard]] Expected<void> finish_space_repair(StoreClient& client,
                                                 const std::vector<Endpoint>& endpoints);

}  // namespace ipsecgw
