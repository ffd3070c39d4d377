#pragma once

#include "control_plane/api/diagnosis_finding.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Requires a tunnel with BGP, and its network.
[[nodiscard]] Finding check_bgp_session(const ClusterState& state,
                                        const proto::TunnelRecord& tunnel);

}  // namespace ipsecgw
