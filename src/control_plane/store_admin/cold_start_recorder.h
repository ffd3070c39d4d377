#pragma once

#include "control_plane/store_admin/store_config.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// A store that starts without a running quorum cannot know whether its disks are old, and perhaps
// no other process remembers. So before any client can reach the local member, this runs its etcd
// on a private client endpoint until it has a quorum, reserves the unknown VNIs, and raises the
// store's generation to min_generation. It calls before_stop just before it stops that etcd.
[[nodiscard]] Expected<void> record_cold_start(const StoreConfig& config,
                                               std::uint32_t min_generation,
                                               const Task& before_stop);

}  // namespace ipsecgw
