#pragma once

#include "control_plane/store/commit_queue.h"

namespace ipsecgw {

// While the result exists, a record of the scheduler that is overwritten with an unreadable value
// gets its previous value back. If that is unknown, the scheduler starts again from the store.
[[nodiscard]] std::vector<Subscription> restore_overwritten_records(const ClusterState& state,
                                                                    CommitQueue& commits);

}  // namespace ipsecgw
