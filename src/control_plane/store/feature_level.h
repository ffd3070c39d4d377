#pragma once

#include "control_plane/store/cluster_state.h"
#include "shared/common/version.h"

namespace ipsecgw {

// Returns the lowest feature level in the records of the leases, front ends and live nodes. It
// rises when the last member is upgraded, and falls when one is rolled back.
[[nodiscard]] std::uint32_t get_feature_level(const ClusterState& state);

}  // namespace ipsecgw
